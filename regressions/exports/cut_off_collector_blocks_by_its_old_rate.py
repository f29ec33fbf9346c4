"""A collector that missed a router's change of rate blocks nobody when it hears the router again.

Input: as exports/returning_collector_blocks_by_its_old_rate. A v9 router exports to two collectors, a host gets half of its limit, and the
operator goes from 1 in 4,000 to 1 in 1,000 as the manual says. But the first collector is not killed: the router's path to it is cut,
and mends just after an announcement. With --all it is killed, and returns in a restart of the replicas and both collectors, the second last.
Right: nothing is blocked.
With --control it is back before the change.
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
        exports[0].is_cut = not ALL and 11 <= elapsed < (13 if CONTROL else 46)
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
