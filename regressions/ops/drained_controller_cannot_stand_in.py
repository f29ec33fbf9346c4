"""A drained controller that is brought back cannot stand in for a machine that died meanwhile, so nothing is committed.

Input: three machines. The third's controller is drained and stopped. 5 s later the first machine is killed for good. 15 s after
that the operator starts the drained controller again, on its own disk. With --control it is stopped without a drain.

Right: two controllers and two replicas run, and no replica or disk has forgotten anything, so an operator's block is accepted.
"""

import signal
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, say, until


def main():
    with Cluster(hosts=machines(collectors=(0, 1, 0), enforcers=(0, 1, 0))) as cluster:
        traffic = Traffic(cluster, "198.18.9.1")
        third = cluster.role("controller")[2]
        time.sleep(6)
        if not CONTROL:
            until(lambda: cluster.cli("drain", third, "--for", "1h").returncode == 0, 20, 1) or cluster.must("drain", third)
        cluster.stop(third)
        time.sleep(5)
        cluster.must("rules", "add", "198.18.0.5")
        cluster.stop(*cluster.on(HOSTS[0]), how=signal.SIGKILL)
        time.sleep(15)
        cluster.start(third)
        began = time.time()
        is_right = until(lambda: cluster.cli("rules", "add", "198.18.0.6").returncode == 0, 60, 1)
        took = time.time() - began
        say(cluster.cli("status").stdout, cluster.api("/rules/198.18.0.5", method="DELETE"), cluster.ask(third, "/healthz"))
        since = traffic.play("flood", [record("198.18.3.7")] * 8)
        say("flood blocked:", until(lambda: "198.18.3.7/32" in cluster.filters(), 10), time.time() - since)
        return is_right, f"{'a' if is_right else 'no'} block is accepted {took:.0f} s after the controller returned"


judge(main)
