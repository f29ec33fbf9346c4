"""After an upgrade from 0.4.0, a mended customer file is not taken, so `plan alert-only` and `customer set` fail.

Input: the file has `500,12,345`, which the new `check` refuses. It is mended as step 3 of docs/upgrading.md says, and every node restarts.

Right: `plan alert-only` works. With --control the upgrade is from 0.6.0.
"""

import os
import shutil
import sys
import time

from ops_rig import CONTROL, Cluster, judge, write

FILE = "customer,prefix,host_pps,site,rack\nacme,198.18.0.0/16,500,12,345\n"


def main():
    with Cluster(FILE, program=shutil.which("floodwall-0.6.0") if CONTROL else shutil.which("floodwall-0.4.0")) as cluster:
        cluster.must("plan", "pull")
        cluster.program = os.path.abspath(sys.argv[1])
        write(cluster.dir + "/customers.csv", FILE.replace(",500,", ",500pps,"))
        cluster.must("check")
        cluster.stop_all()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        time.sleep(8)
        status, done = cluster.cli("status"), cluster.cli("plan", "alert-only")
        return not done.returncode, f"status exits {status.returncode}, and alert-only {done.returncode}: {done.stderr.strip()}"


judge(main)
