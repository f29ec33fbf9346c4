"""A reload retires a router's only collector, if the router had paused just before that collector stopped.

Input: the router is silent for 6 s. Its collector is then stopped, and the router goes on. With --control it does not pause.
Right: the reload is refused.
"""

import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        traffic = Traffic(cluster, "198.18.8.1", collector=1)
        time.sleep(12)
        traffic.is_over = not CONTROL
        time.sleep(6)
        cluster.stop("collector-1")
        if not CONTROL:
            Traffic(cluster, "198.18.8.1", collector=1)
        time.sleep(4)
        cluster.must("retire", "collector-1")
        done = cluster.cli("reload")
        return bool(done.returncode), f"the reload exits {done.returncode}: {done.stderr.strip()}"


judge(main)
