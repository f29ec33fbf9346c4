"""A collector that was down while a router's rate changed blocks nobody when it returns.

Input: a NetFlow v9 router exports to two collectors, and announces its rate every 10 s. A host gets a steady half of its limit.
The first collector is killed. The operator then goes from 1 in 4,000 to 1 in 1,000 as the manual says: sets `sampling_rate`,
reloads, changes the router, and removes the setting once the router has announced the rate twice. Then the first collector
restarts on its own disk, just after an announcement.
Right: nothing is blocked.
With --control the first collector restarts before the change.
"""

import signal
import threading
import time

import exports_rig
import rig
from exports_rig import HOST, Export
from routers_rig import CONTROL, Cluster, next_second

with Cluster(collectors=2) as cluster:
    path = cluster.dir + "/floodwall.toml"
    with open(path) as file:
        plain = file.read()

    def reload(more):
        with open(path, "w") as out:
            out.write(plain + more)
        cluster.cli("reload")

    sampler, exports = exports_rig.Sampler(), [Export(cluster, 9, collector, rate=4000) for collector in (0, 1)]
    began, reloads = next_second(), []
    for tick, elapsed in rig.ticks(64):
        if tick == 11 * 50:
            cluster.signal("collector-0", signal.SIGKILL)
        if tick == (12 if CONTROL else 51) * 50:
            cluster.start("collector-0")
        if tick in (16 * 50, 42 * 50):
            more = '\n[[exporters.router]]\naddress = "127.0.0.2"\nsampling_rate = 1000\n' * (elapsed < 20)
            reloads.append(threading.Thread(target=reload, args=(more,)))
            reloads[-1].start()
        if tick == 50 * 50:
            before = cluster.blocked()
        rate = 4000 if elapsed < 28 else 1000
        flows = sampler.take(HOST, 100_000 / rate)
        for export in exports:
            export.rate, export.announced_at = rate, time.time() if tick % 500 else 0
            export.add(flows)
            export.tick()
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 51, int(began) + 60))
    print(counts, cluster.health())
if before:
    rig.broken(f"{before} was blocked before the collector returned")
rig.finish(not blocked, f"blocked {blocked}, whose traffic was 100000 packets a second for a limit of 200000")
