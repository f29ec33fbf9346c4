"""A rate that has just been announced must not be forgotten.

Input: a v9 router exports to collector-0 at 1 in 4,000. It pauses from 10 to 18 s, and returns announcing the same rate. It now also
exports other traffic to collector-1, at 1 in 1,000. From 24 s, the first export has three times the limit.
Right: the flood is blocked. With --control there is no pause.
"""

import time

import rig
from exports_rig import HOST, Export, Sampler
from routers_rig import CONTROL, OTHER, Cluster, next_second

with Cluster(collectors=2) as cluster:
    sampler, first, second = Sampler(), Export(cluster, 9, 0, rate=4000), Export(cluster, 9, 1, rate=1000)
    next_second()
    for tick, t in rig.ticks(36):
        if 500 <= tick < 900 and not CONTROL:
            continue
        first.announced_at = 0 if tick in (0, 900) else time.time()
        first.add(sampler.take(HOST, 150 if t >= 24 else 20))
        first.tick()
        if tick >= 900:
            second.announced_at = 0 if tick == 900 else time.time()
            second.add(sampler.take(OTHER, 50))
            second.tick()
    blocked = cluster.blocked()
    rig.finish(bool(blocked), f"blocked: {blocked}; warnings: {[it['warnings'] for it in cluster.health()]}")
