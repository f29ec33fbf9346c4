"""With no controller's backup, a key that was revoked since the folder's backup works again, though every other node kept its folder.

Input: the folder is backed up, and a collector is retired. All three controllers lose their disks, and the folder is
restored. The other nodes run on. The retired collector starts with its old key.

Right (docs/backup.md): no key from before a restore works after it.
With --control a controller's backup of the same age is restored too.
"""

import time

from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, until


def main():
    with Cluster(hosts=[*machines(), ("127.0.5.4", "collectors = 1")]) as cluster:
        cluster.back_up_folder()
        cluster.back_up("controller-0")
        cluster.must("retire", "collector-1")
        cluster.must("reload")
        cluster.stop("collector-1", *cluster.role("controller"))
        cluster.restore_folder()
        cluster.wipe("collector-1", *cluster.role("controller"))
        if CONTROL:
            cluster.restore("controller-0")
        cluster.declare_restore(hosts=HOSTS)
        cluster.start(*cluster.role("controller"))
        cluster.wait_ready()
        time.sleep(20)
        cluster.start("collector-1")
        is_up = until(lambda: any(it["name"] == "collector-1" and it["up"] for it in cluster.get("/status")["nodes"]), 8)
        return not is_up, f"the retired collector is {'a member again' if is_up else 'refused'}"


judge(main)
