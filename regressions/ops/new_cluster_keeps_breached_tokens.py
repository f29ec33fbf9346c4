"""A new cluster that is made after a breach, on the same machines, still takes the breached cluster's admin token.

Input: a named admin token is made. All nodes are stopped. As docs/keys.md says for a breach, a new cluster is made with
`init`, from the same inventory. Its bundles are copied as docs/installing.md says, which deletes nothing, and started.

Right: the old cluster's token changes nothing in the new one. A node that refuses the old data folder is right too.
With --control the machines' data folders are emptied first, which no page asks for.
"""

import shutil

from ops_rig import CONTROL, Cluster, judge, machines, until


def main():
    with Cluster(hosts=machines()) as cluster:
        stolen = cluster.must("token", "add", "intruder", "--role", "admin").strip()
        cluster.stop_all()
        if CONTROL:
            cluster.wipe(*cluster.nodes)
        port = min(cluster.address(name)[1] for name in cluster.nodes)
        shutil.rmtree(cluster.dir)
        cluster.must("init", "--customers", cluster.root + "/customers.csv", "--base-port", port,
                     "--inventory", cluster.root + "/hosts.toml")
        cluster.learn()
        cluster.copy_bundles()
        cluster.start(*cluster.nodes)
        until(lambda: not cluster.unready(), 20)
        code, _ = cluster.api("/rules", {"target": "198.18.0.0/16"}, token=stolen)
        return code != 200, f"the old cluster's token got {code} for a block of a /16 in the new cluster"


judge(main)
