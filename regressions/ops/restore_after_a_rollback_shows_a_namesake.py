"""After the backup, acme's name goes to a new customer, which is attacked. The controllers are started on their backups with no restore
declared, and a rule of the backup runs out. The restore is declared only then.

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
        cluster.must("rules", "add", "198.18.9.200", "--for", "25s")
        cluster.back_up(*controllers)
        minute = give_the_name_away(cluster)
        traffic.play("flood", [record(VICTIM)] * 6)
        time.sleep(20)
        cluster.wait_saved(minute)
        cluster.stop_all()
        for name in controllers:
            restore_keeping_attacks(cluster, name)
        traffic.end("flood")
        cluster.start(*controllers)
        time.sleep(10)
        cluster.start(*[name for name in cluster.nodes if name not in controllers])
        time.sleep(5)
        cluster.stop(*controllers)
        cluster.declare_restore("--from", "controller-0")
        cluster.start(*controllers)
        cluster.wait_ready()
        cluster.must("plan", "pull")
        return verdict(cluster, [minute])


judge(main)
