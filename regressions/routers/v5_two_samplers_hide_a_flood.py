"""A NetFlow v5 router with two samplers, whose cache is scanned every 5 s, never gets a flood blocked.

Input: one steady v5 stream. Each scan sends a datagram of flows sampled 1 in 1,000, then one of flows sampled 1 in 100,
each with its true rate in its header. No rate ever changes. From 15 s on, one flow of the first sampler carries five times
a host's limit for 20 s. With --control both samplers take 1 in 1,000.

Right: announced rates are believed, so the host is blocked and undisturbed windows are complete (P1, X12).
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER

with routers_rig.Cluster() as cluster:
    router, began = rig.V5(), routers_rig.next_second()
    for _, elapsed in rig.ticks(50, every=5):
        now = time.time()
        usual = [(OTHER, 1, 500, now - age / 2, now - age / 2) for age in range(9, -1, -1)]
        flood = [(HOST, 5_000, 500_000, now - 5, now)] if 15 < elapsed <= 35 else []
        cluster.send(router, router.datagram(usual + flood, rate=1000))
        cluster.send(router, router.datagram([("198.18.2.9", *flow[1:]) for flow in usual], rate=1000 if CONTROL else 100))
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 16, int(began) + 34))
rig.finish(blocked == [HOST + "/32"], f"five times the limit read as {routers_rig.summary(counts)}; blocked: {blocked}")
