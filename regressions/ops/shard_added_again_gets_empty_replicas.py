"""After a restore, the shard that is added again gets new names, so its saved minutes never return.

Input: a controller is backed up, a shard is added, and a minute is saved with traffic on both shards. The cluster is restored by
docs/backup.md with its folder kept (step 2), and step 7 keeps the backup's plan (`plan pull`). The manual says that such minutes "are
gaps until that shard is added again", so the operator runs `add shard`, starts the nodes that it names, and reloads.

Right: the minute reads as it did before. With --control the folder is its backup, as in the existing tests.
"""

import shutil
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, NotJudged, judge, say, until

FILE = "customer,prefix,host_pps\n" + "".join(f"c{n},198.18.{n}.0/24,900k\n" for n in range(8))


def add_shard(cluster):
    say(cluster.must("add", "shard").strip())
    cluster.learn()
    cluster.stop(*[name for name in cluster.processes if name not in cluster.nodes or name.startswith("aggregator-1")])
    cluster.start(*[name for name in cluster.nodes if name not in cluster.processes])
    cluster.must("reload")
    cluster.wait_ready()


def main():
    with Cluster(FILE) as cluster:
        Traffic(cluster, "198.18.0.1").play("all", lambda tick: [record(f"198.18.{tick % 8}.9")])
        cluster.back_up_folder()
        cluster.back_up("controller-0")
        add_shard(cluster)
        time.sleep(2)
        if {row["shard"] for row in cluster.get("/customers")["rows"]} != {0, 1}:
            raise NotJudged("the rows are on one shard")
        minute = int(time.time() + 40) // 60 * 60
        before = cluster.wait_saved(minute)
        time.sleep(3)

        cluster.stop_all()
        if CONTROL:
            shutil.rmtree(cluster.dir + "/secrets")
            cluster.restore_folder()
        cluster.declare_restore("--from", "controller-0")
        cluster.restore("controller-0")
        cluster.start(*cluster.nodes)
        cluster.wait_ready(*cluster.role("controller"))
        cluster.must("plan", "pull")
        add_shard(cluster)

        def rows(answer):
            return {row["key"]: row.get("records", row) for row in answer["rows"]} if "rows" in answer else answer
        def after():
            return cluster.api(f"/minutes/{minute}?by=customer")
        is_back = until(lambda: rows(after()[1]) == rows(before), 60, 2)
        code, now = after()
        say(before, "\n", now, "\n", cluster.cli("export", "--from", "1h").stdout, cluster.cli("status").stdout)
        return is_back, f"the replicas are {cluster.role('aggregator')[3:]}; the minute had {before['total']['records']} records, and now: {code}, " + (
            f"{now['total']['records']} records, saved {now['saved']}, {now['status']}" if code == 200 else str(now))


judge(main)
