"""A NetFlow v5 router with a sampling rate for each of three interfaces has its floods blocked.

Input: once a second, the router sends a datagram for each of its rates (1 in 500, 1,000 and 4,000) with the last second's flows.
No rate ever changes. From 8 s on, a host gets 2.1 times its limit for 12 s, through the interface at 1 in 4,000 (worth 50).
Right: it is blocked.
With --control there is no interface at 1 in 1,000.
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    router, began = rig.V5(), routers_rig.next_second()
    for _, elapsed in rig.ticks(20, 1):
        now = time.time()
        for nth, rate in enumerate((500, 4000) if CONTROL else (500, 1000, 4000)):
            flows = [(f"198.18.9.{nth + 1}", 10, 5000, now - 0.99, now)]
            flows += [(HOST, 105, 10_500, now - 0.99, now)] * (rate == 4000 and elapsed > 8)
            cluster.send(router, router.datagram(flows, rate))
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 9, int(began) + 14))
rig.finish(blocked == [HOST + "/32"], f"blocked {blocked}; windows are {routers_rig.summary(counts)}")
