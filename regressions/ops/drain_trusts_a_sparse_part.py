"""A collector that gets nearly all of a router's export can be drained if another gets a sparse part of it.

Input: one undeclared IPFIX router exports to collector-0, and a second domain of it sends collector-1 a record every 25 s.
After 40 s collector-0 is drained, and stopped if that is accepted. A flood follows. With --control the second domain sends each second.

Right: the drain is refused, or the flood is blocked.
"""

import time

from load_rig import Router, Traffic, record
from ops_rig import CONTROL, Cluster, judge, say, until


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        half = Traffic(cluster, "198.18.8.1", collector=0)
        time.sleep(15)
        other = Router(cluster, collector=1, domain=2)
        for second in range(40):
            other.send([record("198.18.9.1")] * (CONTROL or second % 25 == 0))
            time.sleep(1.01)
        done = cluster.cli("drain", "collector-0", "--for", "1h")
        say(done.stdout, done.stderr)
        if done.returncode:
            return "no collector would hear" in done.stderr, done.stderr.strip()
        cluster.stop("collector-0")
        half.play("flood", [record("198.18.5.1")] * 8)
        blocked = until(lambda: cluster.filters(), 12)
        return bool(blocked), f"the drain is accepted, and the flood is {'blocked' if blocked else 'not blocked after 12 s'}; `status` exits {cluster.cli('status').returncode}"


judge(main)
