"""After an upgrade from 0.3.0, the minutes from before a customer was added are complete zeros.

Input: a 0.3.0 cluster saves a whole minute, in which bolt's addresses get traffic but are not in the file. bolt is added. The
controllers take a snapshot, as they do every 500 entries. The cluster is upgraded by the changelog's steps.
The old program is named by FLOODWALL_OLD, or is `floodwall-0.3.0` on the PATH.

Right (the changelog: minutes "in which a customer or network was not in the file are gaps and not zeros"): the minute is a gap
for bolt. With --control no snapshot is taken.
"""

import os
import shutil
import sys
import time

import load_rig
from ops_rig import CONTROL, CUSTOMERS, Cluster, NotJudged, judge, say, write


def main():
    if not (old := os.environ.get("FLOODWALL_OLD") or shutil.which("floodwall-0.3.0")):
        raise NotJudged("this needs version 0.3.0")
    with Cluster(program=old) as cluster:
        load_rig.Traffic(cluster, "198.18.1.1").play("bolt", [load_rig.record("198.19.0.7")])
        minute = (int(time.time()) + 7) // 60 * 60 + 60
        cluster.wait_saved(minute)
        write(cluster.dir + "/customers.csv", CUSTOMERS + "bolt,198.19.0.0/24,200k,2G\n")
        cluster.must("reload")
        for number in range(0 if CONTROL else 600):
            cluster.api("/pause", {"paused": number % 2 == 0}, "PUT")
        time.sleep(2)
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.stop_all()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        cluster.must("reload")
        time.sleep(3)
        done = cluster.cli("export", "--customer", "bolt", "--from", minute, "--to", minute + 60, "--summary")
        say(done.stdout, done.stderr)
        point = cluster.get(f"/series/minutes?from={minute}&to={minute + 60}&customer=bolt")["points"][0]
        return point["status"] is None, f"6,000 records went to bolt in the minute, which is {point['status'] or 'a gap'}, with {point['count']}"


judge(main)
