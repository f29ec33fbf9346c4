"""After a restore from before a shard was added, recent windows are still `complete`, but lack all of that shard's traffic.

Input: a controller is backed up. A shard is added, and takes half the rows. Under steady traffic, the controllers are stopped and
restored by docs/backup.md. The other nodes run on.

Right (B15, B16, C8, C18): a window from just before the restore has all its traffic, or is partial, or is refused.
With --control the backup is made after the shard is added.
"""

import shutil
import time

import counts_rig
from ops_rig import CONTROL, HOSTS, Cluster, NotJudged, judge, machines, say, write


def rows(count):
    return "customer,prefix\n" + "".join(f"c{n},198.18.{n}.0/24\n" for n in range(count))


def main():
    with Cluster(rows(1), hosts=machines()) as cluster:
        cluster.now, controllers = time.time, cluster.role("controller")
        router = counts_rig.Router(cluster, lambda _: [(f"198.18.{n}.1", "udp", 1, 100) for n in range(40)])

        def back_up():
            cluster.back_up_folder()
            cluster.back_up("controller-0")

        def load(count):
            write(cluster.dir + "/customers.csv", rows(count))
            cluster.must("reload")
        load(40)
        if not CONTROL:
            back_up()
        cluster.must("add", "shard", *[word for host in HOSTS for word in ("--on", host)])
        cluster.learn()
        cluster.copy_bundles()
        cluster.start(*[name for name in cluster.nodes if name not in cluster.processes])
        cluster.must("reload")
        cluster.wait_ready()
        moved = sum(cluster.get(f"/lookup/198.18.{n}.1")["shard"] for n in range(40))
        if not moved:
            raise NotJudged("no row is on the new shard")
        if CONTROL:
            back_up()
        time.sleep(25)
        seconds = range(int(time.time()) - 20, int(time.time()) - 5)

        def complete():
            answers = {second: cluster.api(f"/windows/{second}") for second in seconds}
            return {second: it["total"]["packets"] for second, (code, it) in answers.items() if code == 200 and it["status"] == "complete"}
        before = complete()
        if len(before) < 10 or any(packets != router.packets([second]) for second, packets in before.items()):
            raise NotJudged(f"the windows before the restore: {before}")

        cluster.stop(*controllers)
        shutil.rmtree(cluster.dir)
        cluster.restore_folder()
        cluster.wipe(*controllers)
        cluster.restore("controller-0")
        cluster.declare_restore()
        cluster.start(*controllers)
        cluster.wait_ready(*cluster.nodes)
        time.sleep(12)
        wrong = {second: packets for second, packets in complete().items() if packets != router.packets([second])}
        say(moved, "of 40 rows were on the new shard;", cluster.api(f"/windows/{seconds[0]}?limit=1"))
        return not wrong, f"{len(wrong)} of {len(before)} complete windows had {set(before.values())} packets, and are now complete with {set(wrong.values())}"


judge(main)
