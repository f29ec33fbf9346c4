"""Once files from before a key rotation have been forced, `plan diff` shows a change for ever, and `plan go-live` is always refused.

Input: the folder is backed up, a machine's keys are rotated, and a controller is backed up. The folder is lost, the cluster is restored by
docs/backup.md, and step 7 applies the folder's files with `reload --force`. Later: `plan alert-only`, `plan pull`, `reload`, `plan go-live`.

Right: blocking goes on again. With --control no key is rotated.
"""

import shutil

from ops_rig import CONTROL, Cluster, judge, machines, say

HOST = "127.0.5.2"


def main():
    with Cluster(hosts=machines()) as cluster:
        cluster.back_up_folder()
        cluster.must("customer", "set", "bolt", "198.19.0.0/16", "host_pps=100k")
        if not CONTROL:
            cluster.must("replace", HOST, HOST)
            cluster.must("reload")
            cluster.copy_bundles(HOST)
            cluster.stop(*cluster.on(HOST))
            cluster.start(*cluster.on(HOST))
            cluster.wait_ready()
        cluster.back_up("controller-0")
        cluster.stop_all()
        shutil.rmtree(cluster.dir)
        cluster.restore_folder()
        cluster.declare_restore("--from", "controller-0")
        cluster.restore("controller-0")
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        cluster.must("reload", "--force")
        cluster.must("plan", "alert-only")
        say(cluster.must("plan", "pull"), cluster.must("reload"), cluster.must("plan", "diff"))
        done = cluster.cli("plan", "go-live")
        return not done.returncode, f"go-live exits {done.returncode}: {done.stderr.strip()}"


judge(main)
