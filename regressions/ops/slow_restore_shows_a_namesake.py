"""After the backup, acme's name goes to a new customer, whose traffic goes on through the restore. The restored controllers start first,
and the other nodes are restarted only when the next minute is over.

Right: a token for the first acme shows nothing of the second one. With --control the new customer has another name.
"""

import time

from load_rig import Traffic, record
from namesake_rig import (
    ROWS,
    VICTIM,
    give_the_name_away,
    restore_keeping_attacks,
    verdict,
)
from ops_rig import Cluster, judge


def main():
    with Cluster(ROWS) as cluster:
        traffic, controllers = Traffic(cluster, "198.18.9.1"), cluster.role("controller")
        time.sleep(6)
        cluster.back_up("controller-0")
        minute = give_the_name_away(cluster)
        traffic.play("usual", [record(VICTIM)])
        time.sleep(20)
        cluster.stop(*controllers)
        restore_keeping_attacks(cluster, "controller-0")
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
        return verdict(cluster, range(minute, int(time.time()), 60))


judge(main)
