"""After the backup, acme's name goes to a new customer, whose traffic goes on through the restore. The restored controllers start first,
and the other nodes are restarted only when the next minute is over.

Right: a token for the first acme shows nothing of the second one. With --control the new customer has another name.
"""

import time

import namesake_rig as rig
from load_rig import record
from ops_rig import Cluster, judge


def main() -> tuple[bool, str]:
    with Cluster(rig.ROWS) as cluster:
        traffic, controllers = rig.start_traffic(cluster), cluster.role("controller")
        cluster.back_up("controller-0")
        minute = rig.give_the_name_away(cluster)
        traffic.play("usual", [record(rig.VICTIM)])
        time.sleep(20)
        cluster.stop(*controllers)
        rig.put_back(cluster, "controller-0")
        cluster.must("restore", "--from", "controller-0")
        cluster.learn()
        others = list(cluster.processes)
        cluster.start(*controllers)
        cluster.wait_ready(*controllers)
        time.sleep(128 - time.time() % 60)
        cluster.stop(*others)
        cluster.start(*others)
        cluster.wait_ready()
        cluster.must("plan", "pull")
        return rig.verdict(cluster, range(minute, int(time.time()), 60))


judge(main)
