"""An orderly restart of every node loses the unsaved minute's counts, if the collector restarts before the replicas.

Input: one router is steady throughout. 40 s into a minute the collector gets SIGTERM and starts again. GAP seconds (4) later the
other nodes do the same. With --control they all stop together.

Right: the minute is saved with all but the few seconds in which the collector was down.
"""

import os
import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster() as cluster:
        router = Traffic(cluster, "198.18.9.1").router
        minute = int(time.time() + 8) // 60 * 60 + 60
        time.sleep(minute + 40 - time.time())
        if not CONTROL:
            cluster.restart("collector-0")
            time.sleep(float(os.environ.get("GAP", "4")))
        rest = [name for name in cluster.nodes if CONTROL or name != "collector-0"]
        cluster.stop(*rest)
        cluster.start(*rest)
        answer = cluster.wait_saved(minute)
        print(answer)
        sent, records = sum(router.packets.get(it, 0) for it in range(minute, minute + 60)), answer["total"]["records"]
        return records > 0.85 * sent, f"the minute is saved as {answer['status']}, with {records} of {sent} records"


judge(main)
