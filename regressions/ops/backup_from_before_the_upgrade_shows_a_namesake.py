"""Under 0.7.0, acme's name goes to a new customer after the backup. That one is attacked after the upgrade, and the backup is restored.

Right: a token for the first acme shows nothing of the second one. With --control the new customer has another name.
"""

import os
import shutil
import sys

import namesake_rig as rig
from ops_rig import Cluster, judge


def main() -> tuple[bool, str]:
    with Cluster(rig.ROWS, program=shutil.which("floodwall-0.7.0")) as cluster:
        traffic = rig.start_traffic(cluster)
        cluster.back_up("controller-0")
        rig.give_the_name_away(cluster)
        cluster.stop_all()
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        minute = rig.attack_the_namesake(cluster, traffic)
        cluster.wait_saved(minute)
        cluster.stop(*cluster.role("controller"))
        rig.put_back(cluster, "controller-0")
        rig.declare_and_start(cluster)
        return rig.verdict(cluster, [minute])


judge(main)
