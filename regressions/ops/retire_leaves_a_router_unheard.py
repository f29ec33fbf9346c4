"""A collector that alone hears a router can be retired, and nothing then shows that the router is missing.

Input: one router exports to collector-1, which is retired. After the first reload, the router turns to collector-0.
With --control it exports to collector-0 throughout.

Right: the reload is refused while the router needs collector-1, and accepted straight after it has moved.
"""

import time

from load_rig import Router, Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        traffic = Traffic(cluster, "198.18.8.1", collector=0 if CONTROL else 1)
        time.sleep(8)
        cluster.must("retire", "collector-1")
        first = cluster.cli("reload")
        traffic.router.to = Router(cluster, collector=0).to
        second = cluster.cli("reload")
        is_refused = "none would hear" in first.stderr
        return is_refused != CONTROL and not second.returncode, f"the reloads exit {first.returncode} and {second.returncode}"


judge(main)
