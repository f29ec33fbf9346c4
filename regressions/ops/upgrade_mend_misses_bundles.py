"""On several machines, the changelog's upgrade steps end with no controller able to start, though `check` passed.

Input: a 0.4.0 (or 0.3.0) cluster on three machines, whose customer file has an open quote. By the changelog's steps, the new
`check DIR` refuses it, the operator mends DIR/customers.csv, and `check` passes. The operator even copies the bundles again,
which no step asks for. Then every node is stopped and started. The old program is named by FLOODWALL_OLD, or is
`floodwall-0.4.0` on the PATH.

Right: the cluster comes up, or the second `check` says that the bundles are still faulty. With --control the file has no open quote.
"""

import os
import shutil
import sys

from ops_rig import CONTROL, Cluster, NotJudged, judge, machines, until, write

FAULTY = 'customer,prefix,host_pps,notes\nacme,198.18.0.0/16,200k,"rack 5\nbolt,198.19.0.0/16,200k,\n'
MENDED = FAULTY.replace('"', "")


def main():
    old = os.environ.get("FLOODWALL_OLD") or shutil.which("floodwall-0.4.0")
    if not old:
        raise NotJudged("set FLOODWALL_OLD to the 0.4.0 program")
    with Cluster(MENDED if CONTROL else FAULTY, hosts=machines(), program=old) as cluster:
        cluster.program = os.path.abspath(sys.argv[1])
        write(cluster.dir + "/customers.csv", MENDED)
        if cluster.cli("check").returncode:
            return True, "`check` still refuses the folder"
        cluster.copy_bundles()
        cluster.stop_all()
        cluster.start(*cluster.nodes)
        until(lambda: not cluster.unready(), 15)
        late = cluster.unready()
        return not late, f"{len(late)} of {len(cluster.nodes)} nodes are not ready; {cluster.log('controller-0').splitlines()[-1][-150:]}"


judge(main)
