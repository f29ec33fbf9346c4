"""A router's only collector is stopped, the controllers restart, and a reload retires that collector.

With --control the controllers do not restart. Right: the reload is refused.
"""

import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        Traffic(cluster, "198.18.8.1", collector=1)
        time.sleep(8)
        cluster.stop("collector-1")
        if not CONTROL:
            cluster.stop(*cluster.role("controller"))
            cluster.start(*cluster.role("controller"))
            time.sleep(10)
        cluster.must("retire", "collector-1")
        done = cluster.cli("reload")
        return "--allow-removal" in done.stderr, f"the reload exits {done.returncode}: {done.stderr.strip()}"


judge(main)
