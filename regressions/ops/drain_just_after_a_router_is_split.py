"""A collector that gets half of a router's export can be drained while the other half is young.

Input: one undeclared IPFIX router exports to collector-0. It then begins to send other records to collector-1, as when a
load balancer gains a member. Four seconds later collector-0 is drained, and stopped if that is accepted.
A flood of four times the limit follows in its half. With --control the drain comes after 16 s.

Right: the drain is refused, or the flood is blocked.
"""

import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, say, until


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        half = Traffic(cluster, "198.18.8.1", collector=0)
        time.sleep(15)
        Traffic(cluster, "198.18.9.1", collector=1)
        time.sleep(16 if CONTROL else 4)
        done = cluster.cli("drain", "collector-0", "--for", "1h")
        say(done.stdout, done.stderr)
        if done.returncode:
            return "no collector would hear" in done.stderr, done.stderr.strip()
        cluster.stop("collector-0")
        half.play("flood", [record("198.18.5.1")] * 8)
        blocked = until(lambda: cluster.filters(), 12)
        return bool(blocked), f"the drain is accepted, and the flood is {'blocked' if blocked else 'not blocked after 12 s'}; `status` exits {cluster.cli('status').returncode}"


judge(main)
