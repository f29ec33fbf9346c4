"""After a restore, the enforcer that was added since the backup cannot be added again if its keys had been rotated.

Input: three machines are backed up. An enforcer is added on a fourth, and later that machine's keys are rotated by
docs/keys.md. The backup is restored by docs/backup.md, which says that the enforcer "clears its edge until you add it
again". The operator adds it by docs/nodes.md.

Right: the reload takes it, and it becomes ready. With --control the keys are not rotated.
"""

import shutil
import time

from ops_rig import CONTROL, Cluster, judge, machines, say, until

NEW = "127.0.5.4"


def add(cluster):
    cluster.must("add", "enforcer", "--on", NEW + "@s4")
    cluster.learn()
    cluster.copy_bundles(NEW)
    cluster.start("enforcer-1")
    return cluster.cli("reload")


def main():
    with Cluster(hosts=machines()) as cluster:
        cluster.back_up_folder()
        cluster.back_up("controller-0")
        add(cluster)
        cluster.wait_ready()
        if not CONTROL:
            cluster.must("replace", NEW, NEW)
            cluster.must("reload")
            cluster.copy_bundles(NEW)
            cluster.restart("enforcer-1")
        controllers = cluster.role("controller")
        cluster.stop("enforcer-1", *controllers)
        shutil.rmtree(cluster.dir)
        cluster.restore_folder()
        cluster.restore("controller-0")
        cluster.wipe("controller-1", "controller-2")
        cluster.declare_restore()
        cluster.start(*controllers)
        cluster.wait_ready()
        time.sleep(3)
        done = add(cluster)
        say(done.stdout, done.stderr)
        is_ready = until(lambda: not cluster.unready("enforcer-1"), 15)
        forced = cluster.cli("reload", "--force")
        return is_ready and not done.returncode, (
            f"the reload exits {done.returncode}, a forced one {forced.returncode}, and the enforcer is {'' if is_ready else 'not '}ready")


judge(main)
