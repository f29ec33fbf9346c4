"""A collector throws away a router's unchanged sampling rate, because another collector hears another sampler of that router.

Input: a NetFlow v9 router sends its IPv4 monitor, at 1 in 1,000, to collector-0, and its IPv6 monitor, at 1 in 500, to collector-1.
Each announces its own sampler in options, which are not due again in this run. No rate ever changes. Another router begins to export
to collector-1, and collector-0 is then restarted in good order. Ten seconds later a host gets five times its limit for 20 s.
With --cut nothing restarts, but the path to collector-0 is down for 9 s as the other router begins.
Right: the flood is blocked within 3 s.
With --control both samplers take 1 in 1,000.
"""

import signal
import sys
import threading
import time

import rig
from exports_rig import HOST, HOST6, Export, Sampler
from routers_rig import CONTROL, OTHER, Cluster, next_second, summary

CUT, ONSET = "--cut" in sys.argv, 35

with Cluster(collectors=2) as cluster:

    def restart(name):
        cluster.signal(name, signal.SIGTERM)
        cluster.processes[name].wait()
        cluster.start(name)

    sampler, v4, v6, other = Sampler(), Export(cluster, 9, 0, rate=1000), Export(cluster, 9, 1, rate=1000 if CONTROL else 500), Export(cluster, 5, 1, "127.0.0.3")
    began = next_second()
    for tick, elapsed in rig.ticks(ONSET + 20):
        if tick == 25 * 50 and not CUT:
            threading.Thread(target=restart, args=("collector-0",)).start()
        v4.is_cut = CUT and 16 <= elapsed < 25
        v4.add(sampler.take(OTHER, 50) + sampler.take(HOST, 1000 * (elapsed >= ONSET)))
        v6.add(sampler.take(HOST6, 50))
        other.add(sampler.take("198.18.2.9", 50 * (elapsed > 18)))
        for export in (v4, v6, other):
            export.announced_at = time.time() if tick else 0
            export.tick()
    rules, counts = cluster.api("/rules")["rules"], cluster.counts(range(int(began) + ONSET + 1, int(began) + ONSET + 14))
    print(cluster.health())
took = min((it["detected_at"] / 1000 - began - ONSET for it in rules if it["target"] == HOST + "/32"), default=None)
rig.finish(took is not None and took < 3, f"five times the limit was {'not blocked in 20 s' if took is None else f'detected after {took:.1f} s'}; windows: {summary(counts)}")
