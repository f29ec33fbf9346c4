"""A machine that reboots while another is drained and stopped does not rejoin, although its disk is intact.

Input: three machines each have a controller and a replica, and the third is drained and stopped. The second's nodes get SIGTERM,
and start again. With --control only its controller restarts.

Right: two of three machines run and no disk is lost, so an operator's block is accepted.
"""

import time

from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, until


def main():
    with Cluster(hosts=machines(enforcers=(1, 0, 0))) as cluster:
        names = [name for name in cluster.on(HOSTS[1]) if not CONTROL or name in cluster.role("controller")]
        until(lambda: cluster.cli("drain", HOSTS[2], "--for", "1h").returncode == 0, 20, 1) or cluster.must("drain", HOSTS[2], "--for", "1h")
        cluster.stop(*cluster.on(HOSTS[2]))
        time.sleep(5)
        cluster.must("rules", "add", "198.18.0.5")
        cluster.stop(*names)
        time.sleep(3)
        cluster.start(*names)
        is_right = until(lambda: cluster.cli("rules", "add", "198.18.0.6").returncode == 0, 30, 1)
        return is_right, f"{'a' if is_right else 'no'} block is accepted after a reboot beside a drained machine"


judge(main)
