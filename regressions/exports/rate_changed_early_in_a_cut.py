"""As exports/cut_off_collector_blocks_by_its_old_rate (the operator follows the manual), but the path is cut 1 s before the new rate is announced.

Right: no block. With --control it is cut 19 s before.
"""

import signal
import sys
import threading
import time

import exports_rig
import rig
from exports_rig import HOST, Export
from routers_rig import CONTROL, Cluster, next_second, summary

ALL = "--all" in sys.argv

with Cluster(collectors=2) as cluster:
    path = cluster.dir + "/floodwall.toml"
    with open(path) as file:
        plain = file.read()

    def reload(more):
        with open(path, "w") as out:
            out.write(plain + more)
        cluster.cli("reload")

    def restart():
        replicas = [name for name in cluster.nodes if name.startswith("aggregator")]
        for name in ["collector-1", *replicas]:
            cluster.signal(name, signal.SIGKILL)
        time.sleep(0.3)
        for name in replicas + ["collector-0"] * (not CONTROL):
            cluster.start(name)
        time.sleep(2)
        cluster.start("collector-1")

    sampler, exports = exports_rig.Sampler(), [Export(cluster, 9, collector, rate=4000) for collector in (0, 1)]
    began = next_second()
    for tick, elapsed in rig.ticks(59):
        if ALL and tick == 11 * 50:
            cluster.signal("collector-0", signal.SIGKILL)
        if ALL and CONTROL and tick == 12 * 50:
            cluster.start("collector-0")
        if ALL and tick == 46 * 50:
            threading.Thread(target=restart).start()
        exports[0].is_cut = not ALL and (11 if CONTROL else 29) <= elapsed < 46
        if tick in (14 * 50, 36 * 50):
            more = '\n[[exporters.router]]\naddress = "127.0.0.2"\nsampling_rate = 1000\n' * (elapsed < 20)
            threading.Thread(target=reload, args=(more,)).start()
        if tick == 45 * 50:
            before = cluster.blocked()
        rate = 4000 if elapsed < 25 else 1000
        flows = sampler.take(HOST, 100_000 / rate)
        for export in exports:
            export.rate, export.announced_at = rate, time.time() if tick % 750 else 0
            export.add(flows)
            export.tick()
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 51, int(began) + 55))
    print(counts, cluster.health())
if before:
    rig.broken(f"{before} was blocked before the collector returned")
rig.finish(not blocked, f"blocked {blocked}, whose traffic was 100000 packets a second for a limit of 200000; windows: {summary(counts)}")
