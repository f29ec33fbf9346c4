"""After the backup, acme leaves and its name goes to a new customer on other addresses, which is attacked. The backup is restored.

The plan in force then has the first acme again. With --control the new customer has another name.
Right: a token for the first acme shows nothing of the second one's attack, addresses or traffic.
"""

import namesake_rig as rig
from ops_rig import Cluster, judge


def main() -> tuple[bool, str]:
    with Cluster(rig.ROWS) as cluster:
        traffic = rig.start_traffic(cluster)
        cluster.back_up("controller-0")
        rig.give_the_name_away(cluster)
        minute = rig.attack_the_namesake(cluster, traffic)
        cluster.wait_saved(minute)
        cluster.stop(*cluster.role("controller"))
        rig.put_back(cluster, "controller-0")
        rig.declare_and_start(cluster)
        return rig.verdict(cluster, [minute])


judge(main)
