"""After an upgrade, a key that is revoked works again once the controllers' disks are lost, though other nodes kept their folders.

Input: a cluster of three machines is made with 0.4.0 (FLOODWALL_OLD, or `floodwall-0.4.0` on the PATH), and upgraded by the changelog,
which ends with new bundles and a restart of the controllers. The folder is backed up. A
collector is retired, and the bundles are copied. All controllers lose their disks, and the folder is restored. The other nodes run on.
The retired collector starts with its old key.

Right (docs/backup.md): no key from before a restore works after it.
With --control the cluster is made with this version.
"""

import os
import shutil
import sys
import time

from ops_rig import CONTROL, HOSTS, Cluster, NotJudged, judge, machines, say, until


def main():
    new, old = os.path.abspath(sys.argv[1]), os.environ.get("FLOODWALL_OLD") or shutil.which("floodwall-0.4.0")
    if not old:
        raise NotJudged("set FLOODWALL_OLD to the 0.4.0 program")
    with Cluster(hosts=[*machines(), ("127.0.5.4", "collectors = 1")], program=new if CONTROL else old) as cluster:
        controllers, gone = cluster.role("controller"), cluster.role("collector")[1]
        cluster.program = new
        cluster.must("check")
        cluster.stop_all()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        cluster.must("reload")
        cluster.copy_bundles()
        for name in controllers:
            cluster.restart(name)
            cluster.wait_ready()
        cluster.back_up_folder()
        say(cluster.must("retire", gone))
        cluster.must("reload")
        cluster.copy_bundles()
        time.sleep(5)
        cluster.stop(gone, *controllers)
        cluster.restore_folder()
        cluster.wipe(gone, *controllers)
        cluster.declare_restore(hosts=HOSTS)
        cluster.start(*controllers)
        cluster.wait_ready()
        time.sleep(20)
        cluster.start(gone)
        is_up = until(lambda: any(it["name"] == gone and it["up"] for it in cluster.get("/status")["nodes"]), 8)
        return not is_up, f"the retired collector is {'a member again' if is_up else 'refused'}"


judge(main)
