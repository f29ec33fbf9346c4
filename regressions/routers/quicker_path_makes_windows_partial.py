"""A steady IPFIX router's windows are complete when its path becomes a little quicker.

Input: an IPFIX router sends 200 datagrams a second, and none is lost. Every four seconds its path is 60 ms slower for a while.
When that ends, new datagrams overtake those that are under way.
Right: every window is complete, since a delay that moves by under 100 ms is steady.
With --control no datagram overtakes another.
"""

import heapq

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    router, under_way, due = rig.Templated(10), [], 0
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(24, 0.005, within=0.04):
        sets = [router.template(), router.rate(100)] if tick % 200 == 0 else []
        due = max(elapsed + (0.06 if elapsed > 8 and elapsed % 4 < 2.5 else 0), due if CONTROL else 0)
        heapq.heappush(under_way, (due, tick, router.datagram(*sets, router.data([router.flow(HOST, 1)]))))
        while under_way and under_way[0][0] <= elapsed:
            cluster.send(router, heapq.heappop(under_way)[2])
    counts = cluster.counts(range(int(began) + 8, int(began) + 20))
rig.finish(all(status == "complete" for status, _, _ in counts), routers_rig.summary(counts))
