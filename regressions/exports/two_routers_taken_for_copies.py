"""Two routers that see the same few packets in the same order are still both counted.

Input: a NetFlow v5 router and an sFlow agent, with addresses of their own, each send 150 samples a second from random senders to
a host of their own. At 12 s the first also samples 40 packets of a scan, from 40 senders. Three seconds later the second samples
the same 40, as when a tool replays its list by another path. That happens with ten different lists, half a second apart, or with
one under --once. From 22 s a third host gets 0.75 times its limit through each router.
Right: no complete window is low, the windows from 27 s on are complete, and the third host is blocked within 3 s.
With --control the second router's scans have other senders.
"""

import sys
import time

import exports_rig
import rig
from exports_rig import HOST, Export
from routers_rig import CONTROL, OTHER, Cluster, next_second

SCANNED, VICTIM, LISTS = "198.18.2.9", "198.18.3.9", 1 if "--once" in sys.argv else 10

with Cluster() as cluster:
    sampler, blocked_at = exports_rig.Sampler(), None
    routers = [Export(cluster, 5), Export(cluster, "sflow", address="127.0.0.3")]
    routers[1].frame = 500
    first, other = ([sampler.take(SCANNED, 40, 1) for _ in range(LISTS)] for _ in range(2))
    scans = [dict(enumerate(first, 12 * 2)), dict(enumerate(other if CONTROL else first, 15 * 2))]
    began = next_second()
    watcher = exports_rig.Watcher(cluster, [HOST, OTHER], began + 8)
    for tick, elapsed in rig.ticks(50):
        now = time.time()
        for router, host, scan in zip(routers, (HOST, OTHER), scans):
            router.add(sampler.take(host, 150) + sampler.take(VICTIM, 150 * (elapsed >= 22)))
            router.add([flow._replace(start=now, end=now) for flow in scan.get(tick / 25, [])])
            router.tick()
        if elapsed > 22 and tick % 25 == 0 and not blocked_at and cluster.blocked():
            blocked_at = time.time() - began - 22
    watcher.finish()
    print(cluster.counts(range(int(began) + 8, int(began) + 45), OTHER), cluster.health())
least = [min(row["packets"] for row in window["rows"]) for epoch, window in watcher.first.items() if epoch < began + 45]
low, complete = sum(it < 135_000 for it in least), sum(epoch in watcher.first for epoch in range(int(began) + 27, int(began) + 45))
rig.finish(not low and complete == 18 and blocked_at is not None and blocked_at <= 3.5,
           f"the flood was {f'blocked after {blocked_at:.1f} s' if blocked_at else 'not blocked in 28 s'}; {low} complete windows are low, "
           f"down to {min(least)} of a host's 150000 packets; {complete} of 18 later windows are complete")
