"""An upgrade from 0.3.0 turns a customer's saved idle minutes into gaps, up to the last reload.

Input: under 0.3.0, `quiet` is in the file throughout, and idle. Minutes are made quickly by moving every
clock. Another customer is added, and 600 rules make the controllers take a snapshot, as any cluster in use has. Then the upgrade.
The old program is named by FLOODWALL_OLD, or is `floodwall-0.3.0` on the PATH.

Right: quiet has the same saved minutes.
With --control there is no snapshot.
"""

import os
import shutil
import sys
import time

import counts_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, read, write


def main():
    if not (old := os.environ.get("FLOODWALL_OLD") or shutil.which("floodwall-0.3.0")):
        raise NotJudged("this needs version 0.3.0")
    cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nquiet,198.19.0.0/24,200k\n", program=old)
    skews = os.environ["FLOODWALL_CLOCK_SKEW_DIR"] = cluster.root + "/skews"
    os.mkdir(skews)
    cluster.skew, cluster.now = 0, lambda: time.time() + cluster.skew

    def age(minutes):
        for _ in range(minutes):
            cluster.skew += 60
            for name in cluster.nodes:
                write(skews + "/new", str(cluster.skew * 1000))
                os.rename(skews + "/new", f"{skews}/{name}")
            time.sleep(0.7)

    def saved():
        points = cluster.get(f"/series/minutes?from={first}&to={first + 19 * 60}&customer=quiet")["points"]
        return {point["epoch"] for point in points if point["status"]}
    with cluster:
        first = int(cluster.now()) // 60 * 60 + 60
        counts_rig.Router(cluster, lambda _: [("198.18.0.1", "udp", 1, 100)] * 20)
        time.sleep(6)
        age(12)
        write(cluster.dir + "/customers.csv", read(cluster.dir + "/customers.csv") + "late,198.19.1.0/24,200k\n")
        cluster.must("reload")
        age(8)
        for n in range(0 if CONTROL else 600):
            cluster.api("/rules", {"target": f"198.18.{1 + n // 250}.{n % 250}"})
        time.sleep(15)
        before, cluster.program = saved(), os.path.abspath(sys.argv[1])
        cluster.stop_all()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        cluster.must("reload")
        lost = before - saved()
        return not lost, f"{len(lost)} of quiet's {len(before)} saved minutes are now gaps"


judge(main)
