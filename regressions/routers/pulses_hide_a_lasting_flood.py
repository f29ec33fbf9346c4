"""Faultless sFlow agents send at once. A host (limit worth 200) gets an even 0.75 of its limit for 10 s, then for 30 s pulses of
100 ms in every 500 at 1.5 or 2 times its limit, and then a lasting flood at twice its limit.
Two of the agents also send counters every second. Right: each flood is blocked within 3 s. With --control the 30 s are even, at the same mean."""
import time

import rig
from load_rig import EdgeWatcher
from routers_rig import CONTROL, Cluster

cases = [(3, False), (4, False), (3, True), (4, True)]
with Cluster() as cluster:
    agents, edge = [rig.Sflow(f"127.0.0.{2+n}") for n in range(4)], EdgeWatcher(cluster, every=0.2)
    for n, a in enumerate(agents): a.agent = f"192.0.2.{n+1}"
    began = time.time()
    for tick, t in rig.ticks(50, 0.01, within=0.1):
        for n, ((speed, counters), a) in enumerate(zip(cases, agents)):
            k = 1 + tick % 2 if t < 10 else 4 if t >= 40 else (tick % 5 < speed) if CONTROL else speed * (tick % 50 >= 40)
            if k: cluster.send(a, a.datagram([a.sample([rig.ipv4_record(f"198.18.{n}.7", 500)]) for _ in range(k)]))
            if counters and tick % 100 == 95:
                cluster.send(a, a.datagram([rig.words(2) + rig.opaque(rig.words(tick // 100, 1, 1, 1) + rig.opaque(rig.words(1, 6) + bytes(80)))]))
        if len(edge.changes) == 4: break
    print(cluster.health(), cluster.counts([int(time.time()) - 6]))
    late = [(c, (at := edge.first(f"198.18.{n}.7/32")) and round(at - began - 40, 1)) for n, c in enumerate(cases)]
print(late)
rig.finish(all(s is not None and -0.2 < s <= 3 for _, s in late), "; ".join(f"pulses of {c[0]/2} times{' with counters' * c[1]}: {s} s" for c, s in late))
