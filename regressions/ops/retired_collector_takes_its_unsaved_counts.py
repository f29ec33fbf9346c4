"""A router moves to another collector. Its former one is retired and stopped, and every node restarts in good order within that minute.

With --control no collector is retired. Right: that minute's windows keep their counts, as after any orderly restart.
"""

import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        moving = Traffic(cluster, "198.18.9.1")
        Traffic(cluster, "198.18.10.1", 1, 1)
        time.sleep(8)
        time.sleep((1 - time.time()) % 60)
        minute = int(time.time()) // 60 * 60
        time.sleep(8)
        host, port = cluster.nodes["collector-1"]["flows"].split(":")
        moving.router.to, moving.router.templates_at = (host, int(port)), 0
        time.sleep(12)
        before = [cluster.api(f"/windows/{minute + second}")[1] for second in range(1, 7)]
        if not CONTROL:
            cluster.must("retire", "collector-0")
            cluster.must("reload")
            cluster.stop("collector-0")
            cluster.learn()
        cluster.stop_all()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        time.sleep(10)
        after = [cluster.api(f"/windows/{minute + second}")[1] for second in range(1, 7)]
        lost = [old["epoch"] for old, new in zip(before, after) if new.get("total") != old["total"]]
        return not lost, f"{len(lost)} of {len(before)} windows from before the move lost their counts"


judge(main)
