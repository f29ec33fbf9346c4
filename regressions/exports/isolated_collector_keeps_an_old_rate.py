"""A collector keeps a replaced rate after a cut, and blocks an innocent host.

Input: a v9 router exports a host at half its limit to two collectors, at 1 in 4,000. Its path to collector-0 is down from 10 to 24 s.
At 17 s it goes to 1 in 1,000 and says so. V=whole: collector-0 is cut off from every node too, for the same time.
V=timeout: the router announces an active timeout of 60 s.
Right: no block. With --control neither is so.
"""
import os
import threading
import time

import history_rig
import rig
import routers_rig
from exports_rig import HOST, Export, Sampler
from routers_rig import CONTROL, next_second, summary

V = "" if CONTROL else os.environ.get("V", "whole")
class Cluster(routers_rig.Cluster, history_rig.Cluster): pass
history_rig.private_network()
with Cluster(collectors=2) as cluster:
    sampler, exports, began = Sampler(), [Export(cluster, 9, n, rate=4000, timeout=60 if V == "timeout" else None) for n in (0, 1)], next_second()
    def fault():
        if V == "whole": cluster.cut(["collector-0"], [it for it in cluster.nodes if it != "collector-0"])
        exports[0].is_cut = True
        time.sleep(began + 24 - time.time())
        if V == "whole": cluster.heal()
        exports[0].is_cut = False
    threading.Timer(10, fault).start()
    for tick, elapsed in rig.ticks(40):
        flows = sampler.take(HOST, 25 if tick < 850 else 100)
        for export in exports:
            export.rate = 4000 if tick < 850 else 1000
            export.announced_at = 0 if tick in (0, 850) else time.time()
            export.add(flows)
            export.tick()
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 28, int(began) + 36))
    rates = [(it["collector"], it["sampling_rates"]) for it in cluster.health()]
rig.finish(not blocked, f"blocked: {blocked}; windows (true 100000): {summary(counts)}; {rates}")
