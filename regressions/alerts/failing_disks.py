"""Each alert on disks fires when a real node's disk is full or damaged."""

from alerts_rig import *
from stress_rig import private_machine

ZSTD = b"\x28\xb5\x2f\xfd"
private_machine()
cluster = Cluster(CUSTOMERS)
folders = {name: os.path.join(cluster.dir, node["data_dir"]) for name, node in cluster.nodes.items()}
for name in ("collector-0", "aggregator-0-0", "controller-2"):
    os.makedirs(folders[name], exist_ok=True)
    sh("mount", "-t", "tmpfs", "-o", "size=8g", "tmpfs", folders[name])


def fill(name):
    sh("mount", "-o", "remount,size=100m", folders[name])
    repeat(1, lambda: sh("sh", "-c", 'cat /dev/zero >> "$0"/filler', folders[name], check=False))


def add_routers_to_a_full_collector():
    fill("collector-0")
    numbers = itertools.count(1)
    repeat(0.2, lambda: load_rig.Router(cluster, next(numbers)).send([record("198.18.201.1")]))


def damage_a_minute(name="aggregator-0-1"):
    need(lambda: sum(cluster.metrics(name, "archive_saved").values()), 200, "a saved minute")
    cluster.stop(name)
    with open(folders[name] + "/minutes.redb", "r+b") as file:
        damaged = file.read().replace(ZSTD, bytes(4))
        file.seek(0)
        file.write(damaged)
    cluster.start(name)
    repeat(1, lambda: [cluster.ask("controller-0", f"/api/v1/minutes/{(int(time.time()) // 60 - back) * 60}") for back in range(1, 5)])


with cluster:
    watch = Watch(cluster)
    watch.expect(500,
                 FloodwallCollectorLosingDeltas=add_routers_to_a_full_collector,
                 FloodwallMinutesNotSaved=lambda: fill("aggregator-0-0"),
                 FloodwallAttacksNotRecorded=lambda: fill("controller-2"),
                 FloodwallMinutesDamaged=damage_a_minute)
watch.judge()
