"""After going back to 0.3.0 by the manual, every customer's history of the time under 0.4.0 is zero, and "complete".

Input: a 0.3.0 cluster is backed up and upgraded, and a whole minute is saved. It goes back as docs/upgrading.md says: stop,
install the old program, restore the backup. The remaining nodes keep their folders, though the manual says to empty them.
The old program is named by FLOODWALL_OLD, or is `floodwall-0.3.0` on the PATH.

Right: acme's history has that minute's true count, or a gap or a 503, whichever replica answers.
With --control the remaining nodes start empty.
"""

import os
import shutil
import sys
import time

import load_rig
from ops_rig import CONTROL, Cluster, NotJudged, copy_folder, judge

SAVED = ["controller-0", "aggregator-0-2"]


def main():
    old = os.environ.get("FLOODWALL_OLD") or shutil.which("floodwall-0.3.0")
    if not old:
        raise NotJudged("set FLOODWALL_OLD to the 0.3.0 program")
    with Cluster(program=old) as cluster:
        load_rig.Traffic(cluster, "198.18.1.1")
        copy_folder(cluster.dir, cluster.root + "/backup/folder")
        cluster.back_up(*SAVED)
        cluster.stop_all()
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        cluster.must("reload")
        minute = (int(time.time()) + 10) // 60 * 60 + 60
        truth = cluster.wait_saved(minute)["total"]["records"]
        time.sleep(3)

        cluster.stop_all()
        cluster.program = old
        cluster.restore_folder()
        cluster.wipe(*(cluster.nodes if CONTROL else cluster.role("controller")))
        cluster.restore(*SAVED)
        cluster.start(*cluster.nodes)
        # Replicas that refuse their folders are never ready.
        cluster.wait_ready(*(cluster.nodes if CONTROL else cluster.role("controller")))
        time.sleep(10)
        answers = []
        for _ in range(2):
            code, series = cluster.api(f"/series/minutes?from={minute}&to={minute + 60}&customer=acme")
            answers += [(it["status"], it["count"]["records"]) for it in series["points"] if it["status"]] if code == 200 else []
            cluster.stop(SAVED[1])
        return all(count == truth for _, count in answers), f"acme had {truth} records, and its history says {answers or 'nothing'}"


judge(main)
