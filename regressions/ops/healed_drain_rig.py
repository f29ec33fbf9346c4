"""Only collector-0 gets a router's IPv6. It is cut off while the aggregators restart, and is drained `wait` seconds after the heal."""

import random
import subprocess
import threading
import time

import history_rig
import rig
import routers_rig
from load_rig import NOW, Router, record
from ops_rig import CUSTOMERS, until


class Cluster(routers_rig.Cluster, history_rig.Cluster):
    def accepts_a_drain(self):
        return subprocess.run([self.binary, "drain", self.dir, "collector-0", "--for", "1h"], capture_output=True).returncode == 0


def records(hosts):
    now = int(time.time() * 1000).to_bytes(8, "big")
    return [record(host, source=random.getrandbits(31), size=random.randrange(60, 1400)).replace(NOW, now) for host in hosts]


def export(cluster, flood):
    first, second = Router(cluster, 0, 0), Router(cluster, 0, 1)
    for tick, _ in rig.ticks(200):
        four = records(f"198.18.9.{random.randrange(200)}" for _ in range(5))
        first.send(four + records([f"2001:db8:100::{random.randrange(200)}"] * (tick % 5 == 0) + ["2001:db8:100::beef"] * 12 * flood.is_set()))
        second.send(four)


def play(wait, from_every_node=False):
    history_rig.private_network()
    flood = threading.Event()
    with Cluster(collectors=2, customers=CUSTOMERS + "six,2001:db8:100::/40,200k,20G\n") as cluster:
        threading.Thread(target=export, args=(cluster, flood), daemon=True).start()
        time.sleep(14)
        replicas = [name for name in cluster.nodes if name.startswith("aggregator")]
        for name in replicas:
            cluster.processes[name].kill()
            cluster.processes[name].wait()
        cluster.cut(["collector-0"], list(cluster.nodes) if from_every_node else replicas)
        for name in replicas:
            cluster.start(name)
        time.sleep(13)
        cluster.heal()
        time.sleep(wait)
        if not until(cluster.accepts_a_drain, 12):
            rig.finish(True, "the drain is refused")
        cluster.processes["collector-0"].terminate()
        time.sleep(6)
        flood.set()
        time.sleep(6)
        rig.finish(bool(cluster.blocked()), f"the drain is accepted, and these are blocked: {cluster.blocked()}")
