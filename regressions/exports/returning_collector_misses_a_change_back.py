"""A v9 router exports the same flows to two collectors, and each export has its own timer for options. A host has half of its limit.

Input: at 10 s the rate goes from 1 in 1,000 to 1 in 4,000. collector-0 is told at once, and collector-1 dies before its next options.
collector-0 is stopped at 17 s, and the rate goes back at 19 s. collector-1 restarts, and is told 1 in 1,000. collector-0 returns at 28 s.
Right: nothing is blocked. With --control collector-1 dies before the first change.
"""
import signal
import threading
import time

import rig
from exports_rig import HOST, Export, Sampler
from routers_rig import CONTROL, Cluster, next_second, summary

with Cluster(collectors=2) as cluster:
    sampler, exports, began = Sampler(), [Export(cluster, 9, n) for n in (0, 1)], int(next_second())
    threading.Timer(8 if CONTROL else 12.5, cluster.signal, ("collector-1", signal.SIGKILL)).start()
    threading.Timer(17, cluster.signal, ("collector-0", signal.SIGTERM)).start()
    threading.Timer(20, cluster.start, ("collector-1",)).start()
    threading.Timer(28, cluster.start, ("collector-0",)).start()
    for tick, elapsed in rig.ticks(42):
        if tick == 27 * 50:
            before = cluster.blocked()
        rate = 4000 if 10 <= elapsed < 19 else 1000
        flows = sampler.take(HOST, 100_000 / rate)
        for export, told in zip(exports, [(0, 10, 23), (0, 23)]):
            export.rate, export.announced_at = rate, 0 if tick in [50 * it for it in told] else time.time()
            export.add(flows)
            export.tick()
    blocked, counts = cluster.blocked(), cluster.counts(range(began + 35, began + 39))
if before:
    rig.broken(f"{before} was blocked before")
rig.finish(not blocked, f"blocked {blocked}; windows (true 100000): {summary(counts)}")
