"""A controller that got SIGTERM beside a dead machine cannot rejoin that machine, if the other controller has died. Nothing is drained.

Input: the third machine is killed, the second controller gets SIGTERM, and the first controller is killed. The third machine and the
second controller then start. With --control the second gets SIGKILL.

Right (N4): two replicas ran throughout and no disk is lost, so a block is accepted.
"""

import signal
import time

from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, until


def main():
    with Cluster(hosts=machines(enforcers=(1, 0, 0))) as cluster:
        first, second, _ = cluster.role("controller")
        cluster.stop(*cluster.on(HOSTS[2]), how=signal.SIGKILL)
        time.sleep(8)
        cluster.stop(second, how=signal.SIGKILL if CONTROL else signal.SIGTERM)
        cluster.stop(first, how=signal.SIGKILL)
        cluster.start(second, *cluster.on(HOSTS[2]))
        is_right = until(lambda: cluster.cli("rules", "add", "198.18.0.6").returncode == 0, 45, 1)
        return is_right, f"{'a' if is_right else 'no'} block is accepted"


judge(main)
