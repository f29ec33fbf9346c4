"""After a power cut that kills one machine for good, the manual's steps for replacing it leave the cluster with no leader.

Input: three machines, each with a controller and a replica. All lose power, and the third never comes back. The other
two start. The operator follows "Replace a dead machine" (docs/nodes.md) and "start an empty controller under its
name" (docs/failures.md): replace, reload, copy every bundle again, start the nodes on the new machine. As the reload
found no leader, the other controllers are restarted too, and it is tried again afterwards.

Right: within 45 s the reload succeeds, every node is ready, and the operator's rule is at the new machine's edge.
With --control only the third machine loses power.
"""

import signal
import time

from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, say, until

NEW = "127.0.6.3"


def main():
    with Cluster(hosts=machines()) as cluster:
        cluster.must("rules", "add", "198.18.4.4")
        cluster.stop(*(cluster.on(HOSTS[2]) if CONTROL else list(cluster.processes)), how=signal.SIGKILL)
        if not CONTROL:
            cluster.start(*cluster.on(HOSTS[0]), *cluster.on(HOSTS[1]))
        time.sleep(5)
        cluster.must("replace", HOSTS[2], NEW)
        say("reload exits", cluster.cli("reload").returncode)
        cluster.learn()
        cluster.copy_bundles()
        cluster.start(*cluster.on(NEW))
        if not CONTROL:
            survivors = [name for name in cluster.role("controller") if name not in cluster.on(NEW)]
            cluster.stop(*survivors)
            cluster.start(*survivors)
        is_reloaded = until(lambda: cluster.cli("reload").returncode == 0, 45, 1)
        until(lambda: not cluster.unready(), 10)
        late, filters = cluster.unready(), cluster.filters() or {}
        return (is_reloaded and not late and "198.18.4.4/32" in filters,
                f"reload succeeds: {is_reloaded}; not ready: {late}; filters at the edge: {len(filters)} of 1")


judge(main)
