"""After the backup, acme's name goes to a new customer, which is attacked. The controllers are started on their backups with no restore
declared, and a rule of the backup runs out. The restore is declared only then.

Right: a token for the first acme shows nothing of the second one. With --control the new customer has another name.
"""

import time

import namesake_rig as rig
from load_rig import record
from ops_rig import Cluster, judge


def main() -> tuple[bool, str]:
    with Cluster(rig.ROWS) as cluster:
        traffic, controllers = rig.start_traffic(cluster), cluster.role("controller")
        cluster.must("rules", "add", "198.18.9.200", "--for", "25s")
        cluster.back_up(*controllers)
        minute = rig.give_the_name_away(cluster)
        traffic.play("flood", [record(rig.VICTIM)] * 6)
        time.sleep(20)
        cluster.wait_saved(minute)
        cluster.stop_all()
        for name in controllers:
            rig.put_back(cluster, name)
        traffic.end("flood")
        cluster.start(*controllers)
        time.sleep(10)
        cluster.start(*[name for name in cluster.nodes if name not in controllers])
        time.sleep(5)
        cluster.stop(*controllers)
        rig.declare_and_start(cluster)
        return rig.verdict(cluster, [minute])


judge(main)
