"""After a restore from before a shard was added, `export` over any range that spans the lost time fails for good.

Input: a cluster with one shard saves a minute, and is backed up as docs/backup.md says. A shard is added, and one more minute is
saved. Then the whole cluster is restored by the five steps: the folder, one controller and one aggregator come from the
backup, and the other aggregators keep their folders, as step 3 allows.

Right: `export --customer acme --from 1h` gives the minute that the backup holds. The later one may be lost.
With --control no shard is added.
"""

import shutil
import time

import load_rig
from ops_rig import CONTROL, Cluster, judge, say, until


def main():
    with Cluster() as cluster:
        load_rig.Traffic(cluster, "198.18.1.1")
        minute = int(time.time() + 5) // 60 * 60
        cluster.wait_saved(minute)
        cluster.back_up_folder()
        cluster.back_up("controller-0", "aggregator-0-0")
        if not CONTROL:
            before = set(cluster.nodes)
            cluster.must("add", "shard")
            cluster.learn()
            cluster.start(*set(cluster.nodes) - before)
            cluster.must("reload")
        cluster.wait_saved(minute + 60)

        cluster.stop_all()
        shutil.rmtree(cluster.dir + "/secrets")
        cluster.restore_folder()
        cluster.restore("controller-0", "aggregator-0-0")
        cluster.wipe("controller-1", "controller-2")
        cluster.declare_restore()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        say(cluster.must("plan", "diff").strip())

        def exported():
            exported.last = cluster.cli("export", "--customer", "acme", "--from", "1h")
            return f"\n{minute}," in exported.last.stdout
        is_right = until(exported, 30, 2)
        said = " ".join(exported.last.stderr.split())[:160]
        return is_right, f"`status` exits {cluster.cli('status').returncode}, and `export` {exported.last.returncode}: {said}"


judge(main)
