"""Under 0.6.0, acme's name goes to a new customer after the backup, that one is attacked, and the backup is restored. An upgrade follows.

Right: a token for the first acme shows nothing of the second one. With --control the new customer has another name.
"""

import os
import shutil
import sys
import time

import namesake_rig as rig
from ops_rig import Cluster, judge


def main() -> tuple[bool, str]:
    with Cluster(rig.ROWS, program=shutil.which("floodwall-0.6.0")) as cluster:
        traffic = rig.start_traffic(cluster)
        cluster.back_up("controller-0")
        rig.give_the_name_away(cluster)
        rig.attack_the_namesake(cluster, traffic)
        cluster.stop(*cluster.role("controller"))
        rig.put_back(cluster, "controller-0")
        rig.declare_and_start(cluster)
        time.sleep(4)
        cluster.stop_all()
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.learn()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        return rig.verdict(cluster)


judge(main)
