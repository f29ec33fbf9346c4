"""Once a retired node's name is given out again, the controllers commit one revocation over and over, without end.

Input: the cluster is backed up. A collector is added, and later retired. The backup is restored by docs/backup.md, and
`add` makes a collector, which gets the same name. (About half of such reloads are refused, which is another bug, and
then `add` is tried again.) Later any node restarts. With --second there is no restore: a second folder pulls, and adds it.

Right: the idle controllers write next to nothing. With --control the first collector is never added.
"""

import os
import re
import shutil
import sys
import time

from ops_rig import CONTROL, Cluster, NotJudged, copy_folder, judge, read, say


def usage(cluster):
    """The controllers' bytes written, and seconds of CPU."""
    folders = [f"/proc/{cluster.processes[name].pid}" for name in cluster.role("controller")]
    return (sum(int(re.search(r"wchar: (\d+)", read(it + "/io"))[1]) for it in folders),
            sum(int(ticks) for it in folders for ticks in read(it + "/stat").split()[13:15]) / 100)


def restore_folder(cluster):
    """The backup, in place of everything but data/."""
    for name in set(os.listdir(cluster.dir)) - {"data"}:
        path = f"{cluster.dir}/{name}"
        (shutil.rmtree if os.path.isdir(path) else os.remove)(path)
    cluster.restore_folder()


def main():
    with Cluster() as cluster:
        cluster.back_up_folder()
        cluster.back_up("controller-0")
        if not CONTROL:
            cluster.must("add", "collector")
            cluster.must("reload")
            cluster.must("retire", "collector-1")
            cluster.must("reload")
        if "--second" not in sys.argv:
            cluster.stop(*cluster.role("controller"))
            restore_folder(cluster)
            cluster.restore("controller-0")
            cluster.wipe("controller-1", "controller-2")
            cluster.declare_restore()
            shutil.copytree(cluster.dir + "/secrets", cluster.root + "/backup/folder/secrets", dirs_exist_ok=True)
            cluster.start(*cluster.role("controller"))
            cluster.wait_ready()
            time.sleep(3)
        for attempt in range(300):
            folder = copy_folder(cluster.root + "/backup/folder", f"{cluster.root}/try-{attempt}")
            cluster.must("plan", "pull", dir=folder)
            cluster.must("add", "collector", dir=folder)
            if not cluster.cli("reload", dir=folder).returncode:
                break
        else:
            raise NotJudged("no added collector was taken")
        say(attempt, "reloads were refused first")
        shutil.copytree(folder, cluster.dir, dirs_exist_ok=True)
        cluster.learn()
        cluster.start("collector-1")
        cluster.wait_ready()
        cluster.restart("collector-0")
        time.sleep(10)
        before = usage(cluster)
        time.sleep(10)
        size, cpu = (now - then for now, then in zip(usage(cluster), before))
        return size < 20e6, (f"in 10 idle seconds the controllers wrote {size / 1e6:.1f} MB and used {cpu:.1f} s of CPU; "
                             f"status exits {cluster.cli('status').returncode}")


judge(main)
