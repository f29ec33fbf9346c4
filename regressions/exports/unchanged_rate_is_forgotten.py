"""A collector forgets a rate that never changed, because another collector first heard its own, different one meanwhile.

Input: a v9 router sends two monitors (1 in 1,000 and 1 in 4,000) to two collectors. While collector-0 is down, collector-1 is replaced
(empty disk) and hears its usual rate. Collector-0 returns, and a flood at five times the limit comes before its next options.
Right: it is blocked. With --control collector-1 keeps its disk.
"""
import shutil
import threading
import time

import rig
from exports_rig import HOST, Export, Sampler
from routers_rig import CONTROL, OTHER, Cluster, next_second, summary

with Cluster(collectors=2) as cluster:
    sampler, exports, began = Sampler(), [Export(cluster, 9, n, rate=(1000, 4000)[n]) for n in (0, 1)], int(next_second())
    def fault():
        for name in ("collector-0", "collector-1"):
            cluster.processes[name].terminate(); cluster.processes[name].wait()
        if not CONTROL: shutil.rmtree(cluster.dir + "/data/collector-1")
        cluster.start("collector-1")
        time.sleep(began + 20 - time.time())
        cluster.start("collector-0")
    threading.Timer(12, fault).start()
    for tick, elapsed in rig.ticks(40):
        exports[0].add(sampler.take(HOST, 1000 if elapsed > 30 else 50))
        exports[1].add(sampler.take(OTHER, 20))
        exports[0].announced_at = time.time() if tick else 0
        exports[1].announced_at = time.time() if tick % 900 else 0
        [it.tick() for it in exports]
    blocked, counts = cluster.blocked(), cluster.counts(range(began + 31, began + 37))
rig.finish(bool(blocked), f"blocked: {blocked}; windows (true 1000000): {summary(counts)}")
