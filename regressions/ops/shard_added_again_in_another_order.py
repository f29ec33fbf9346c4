"""A shard is added after a backup, a minute is saved, and the backup is restored. The shard is added again, with `--on` in another order.

Right: the minute reads as before. With --control the order is the same.
"""

import time

from load_rig import Traffic, record
from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, until

FILE = "customer,prefix,host_pps\n" + "".join(f"c{n},198.18.{n}.0/24,200k\n" for n in range(8))


def add_shard(cluster, hosts):
    cluster.must("add", "shard", *[word for host in hosts for word in ("--on", host)])
    cluster.learn()
    cluster.copy_bundles()
    cluster.stop(*[name for name in cluster.processes if name.startswith("aggregator-1")])
    cluster.start(*[name for name in cluster.nodes if name not in cluster.processes])
    cluster.must("reload", "--force")
    time.sleep(5)


def main():
    with Cluster(FILE, hosts=machines()) as cluster:
        Traffic(cluster, "198.18.0.1").play("all", lambda tick: [record(f"198.18.{tick % 8}.9")])
        cluster.back_up("controller-0")
        add_shard(cluster, HOSTS)
        minute = int(time.time() + 45) // 60 * 60
        before = cluster.wait_saved(minute)["total"]["records"]
        time.sleep(3)
        cluster.stop_all()
        cluster.declare_restore("--from", "controller-0")
        cluster.restore("controller-0")
        cluster.start(*cluster.nodes)
        cluster.wait_ready(*cluster.role("controller"))
        cluster.must("plan", "pull")
        add_shard(cluster, HOSTS if CONTROL else HOSTS[1:] + HOSTS[:1])

        def records():
            code, answer = cluster.api(f"/minutes/{minute}?by=customer")
            return answer["total"]["records"] if code == 200 else None

        return until(lambda: records() == before, 30, 2), f"the minute had {before} records, and now has {records()}"


judge(main)
