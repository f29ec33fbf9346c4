"""A machine that reboots while another is away never rejoins, although its disk is intact.

Input: three machines each have a controller and a replica, and the third is killed. The second's nodes get SIGTERM, and start again.
Then the third is drained, and the second's nodes are killed and start again. With --control only its controller restarts.

Right: two of three machines run and no disk is lost, so an operator's block is accepted after each restart.
"""

import signal
import time

from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, until


def main():
    with Cluster(hosts=machines(enforcers=(1, 0, 0))) as cluster:
        names = [name for name in cluster.on(HOSTS[1]) if not CONTROL or name in cluster.role("controller")]

        def commits(host):
            return bool(until(lambda: cluster.cli("rules", "add", host).returncode == 0, 30, 1))

        def rejoins(how, host):
            time.sleep(3)
            cluster.stop(*names, how=how)
            time.sleep(3)
            cluster.start(*names)
            return commits(host)

        cluster.stop(*cluster.on(HOSTS[2]), how=signal.SIGKILL)
        if not (commits("198.18.0.5") and rejoins(signal.SIGTERM, "198.18.0.6")):
            return False, "no block is accepted after an orderly reboot"
        cluster.wait_ready(*names)
        until(lambda: cluster.cli("drain", HOSTS[2], "--for", "1h").returncode == 0, 20, 1)
        is_right = rejoins(signal.SIGKILL, "198.18.0.7")
        return is_right, f"{'a' if is_right else 'no'} block is accepted after a crash beside a drained machine"


judge(main)
