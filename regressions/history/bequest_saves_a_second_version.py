"""A collector that stops in order spools the tail of a saved minute but not that it was saved, so empty replicas save it again.

Input: just after a minute is saved, the collector and the three replicas get SIGTERM, the replicas lose their disks, and all four start.
With --control the collector runs on.

Right: the minute is absent or is what it was. It is never `saved` with other counts.
"""

import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster() as cluster:
        Traffic(cluster, "198.18.9.1")
        minute = int(time.time() + 8) // 60 * 60 + 60
        first = cluster.wait_saved(minute)
        nodes = cluster.role("aggregator") + ["collector-0"] * (not CONTROL)
        cluster.stop(*nodes)
        cluster.wipe(*cluster.role("aggregator"))
        cluster.start(*nodes)
        time.sleep(30)
        code, again = cluster.api(f"/minutes/{minute}?by=customer")
        if code != 200 or not again["saved"]:
            return True, f"the minute answers {code}, and is not saved"
        return again["total"] == first["total"], f"a minute that was saved with {first['total']['records']} records is saved with {again['total']['records']}"


judge(main)
