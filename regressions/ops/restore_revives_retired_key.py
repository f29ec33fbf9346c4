"""The manual's restore makes the key of a retired node valid again, and the manual does not say so.

Input: three machines and a fourth with a collector. The cluster is backed up. The fourth machine's collector is retired,
which docs/keys.md gives as the way to revoke its key. The backup is restored by docs/backup.md, and
the replicas keep their folders. The retired machine is started with its old bundle, and is sent a flood.

Right: the retired collector stays refused, and starts no block.
With --control nothing is restored.
"""

import time

import load_rig
from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, say, until


def main():
    with Cluster(hosts=[*machines(), ("127.0.5.4", "collectors = 1")]) as cluster:
        cluster.back_up_folder()
        cluster.back_up("controller-0", "aggregator-0-0")
        cluster.must("retire", "collector-1")
        cluster.must("reload")
        time.sleep(4)
        cluster.stop_all()
        if not CONTROL:
            cluster.restore_folder()
            cluster.restore("controller-0", "aggregator-0-0")
            cluster.declare_restore("--from", "controller-0", hosts=HOSTS)
        cluster.start(*set(cluster.nodes) - {"collector-1"})
        cluster.wait_ready()
        say(cluster.cli("plan", "diff").stdout)
        cluster.start("collector-1")
        time.sleep(3)
        traffic = load_rig.Traffic(cluster, "198.18.1.1", collector=1)
        time.sleep(6)
        traffic.play("flood", [load_rig.record("198.18.0.7", samples=10)])
        blocked = until(lambda: "198.18.0.7/32" in (cluster.filters() or {}), 5)
        return not blocked, f"the retired collector's old key {'starts a block' if blocked else 'starts no block'}"


judge(main)
