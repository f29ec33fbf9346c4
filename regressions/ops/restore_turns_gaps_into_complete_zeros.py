"""After a whole restore, minutes in which a customer was not in the file are shown as complete zeros.

Input: acme and bolt get steady traffic. The operator backs up, removes bolt by mistake, and a whole minute is saved, which
bolt's history rightly shows as a gap. The operator then restores the folder and a controller as docs/backup.md says.
With --no-backup, bolt is added after that minute instead, and every controller's disk is lost.

Right (docs/after-an-attack.md, A4): that minute stays a gap for bolt, whose traffic nobody counted. With --control the
controllers only restart, and a reload brings bolt back.
"""

import shutil
import sys
import time

import load_rig
from ops_rig import CONTROL, CUSTOMERS, Cluster, NotJudged, judge, say

NO_BACKUP, BOLT = "--no-backup" in sys.argv, ("bolt", "198.19.0.0/24", "host_pps=200k")


def main():
    with Cluster(CUSTOMERS + ("" if NO_BACKUP else "bolt,198.19.0.0/24,200k,2G\n")) as cluster:
        load_rig.Traffic(cluster, "198.18.1.1").play("bolt", [load_rig.record("198.19.0.7")])
        controllers = cluster.role("controller")
        if not NO_BACKUP:
            cluster.back_up_folder()
            cluster.back_up("controller-0")
            cluster.must("customer", "remove", "bolt")
        minute = (int(time.time()) + 7) // 60 * 60 + 60 if NO_BACKUP else int(time.time()) // 60 * 60 + 60
        cluster.wait_saved(minute)

        def point():
            return cluster.get(f"/series/minutes?from={minute}&to={minute + 60}&customer=bolt")["points"][0]

        if NO_BACKUP:
            cluster.must("customer", "set", *BOLT)
        if point()["status"] is not None:
            raise NotJudged("the minute was no gap before the restore")
        cluster.stop(*controllers)
        if not CONTROL:
            cluster.wipe(*controllers)
        if not CONTROL and not NO_BACKUP:
            shutil.rmtree(cluster.dir + "/secrets")
            cluster.restore_folder()
            cluster.restore("controller-0")
        if not CONTROL:
            cluster.declare_restore()
        cluster.start(*controllers)
        cluster.wait_ready()
        if CONTROL:
            cluster.must("customer", "set", *BOLT)
        time.sleep(10)
        done = cluster.cli("export", "--customer", "bolt", "--from", minute, "--to", minute + 60, "--summary")
        say(done.stdout, done.stderr)
        after = point()
        return after["status"] is None, f"6,000 records went to bolt in the minute, which is {after['status'] or 'a gap'}, with {after['count']}"


judge(main)
