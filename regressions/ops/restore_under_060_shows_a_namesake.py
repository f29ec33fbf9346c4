"""Under 0.6.0, acme's name goes to a new customer after the backup, that one is attacked, and the backup is restored. An upgrade follows.

Right: a token for the first acme shows nothing of the second one. With --control the new customer has another name.
"""

import os
import shutil
import sys
import time

from load_rig import Traffic, record
from namesake_rig import (
    ROWS,
    VICTIM,
    give_the_name_away,
    restore_keeping_attacks,
    verdict,
)
from ops_rig import Cluster, NotJudged, judge, until


def main():
    with Cluster(ROWS, program=shutil.which("floodwall-0.6.0")) as cluster:
        traffic, controllers = Traffic(cluster, "198.18.9.1"), cluster.role("controller")
        time.sleep(7)
        cluster.back_up("controller-0")
        give_the_name_away(cluster)
        traffic.play("flood", [record(VICTIM)] * 6)
        if not until(cluster.filters, 20):
            raise NotJudged("the flood got no rule")
        time.sleep(3)
        traffic.end("flood")
        time.sleep(3)
        cluster.must("rules", "withdraw", VICTIM)
        time.sleep(4)
        cluster.stop(*controllers)
        restore_keeping_attacks(cluster, "controller-0")
        cluster.declare_restore("--from", "controller-0")
        cluster.start(*controllers)
        cluster.wait_ready()
        cluster.must("plan", "pull")
        time.sleep(4)
        cluster.stop_all()
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.learn()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        return verdict(cluster)


judge(main)
