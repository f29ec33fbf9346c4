"""After a whole restore that the replicas ran through, one dead controller and one restart stop all commits.

Input: a controller is backed up. The controllers then see a few elections and changes, lose their disks, and are
restored by docs/backup.md, while the other nodes keep running. All is healthy. Later one controller dies, and another
is restarted with its disk intact. No aggregator has restarted, so docs/failures.md owes the proof from the witnesses.

Right: the two controllers commit a rule within 30 s.
With --control there is no restore.
"""

import time

from ops_rig import CONTROL, Cluster, judge, until


def main():
    with Cluster() as cluster:
        controllers = cluster.role("controller")
        cluster.back_up("controller-0")
        for number in range(3):
            cluster.restart(*controllers)
            cluster.must("rules", "add", f"198.18.4.{number}")
        cluster.stop(*controllers)
        if not CONTROL:
            cluster.restore("controller-0")
            cluster.wipe("controller-1", "controller-2")
        if not CONTROL:
            cluster.declare_restore()
        cluster.start(*controllers)
        cluster.wait_ready()
        cluster.must("rules", "add", "198.18.5.1")
        time.sleep(10)
        cluster.stop("controller-2")
        time.sleep(3)
        cluster.stop("controller-1")
        cluster.start("controller-1")
        done = until(lambda: cluster.api("/rules", {"target": "198.18.5.2"})[0] == 200, 30, 1)
        return done, f"two intact controllers of three commit a rule within 30 s: {done}"


judge(main)
