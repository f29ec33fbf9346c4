"""A lasting flood in flows of a few packets is blocked as soon as its records prove it.

Input: a steady NetFlow v9 router cuts its flows every 10 s. Each limit is worth 200 samples a second. Hosts get an even 1.15 to 1.5
times that, for 10 s or for 30 s, in flows of eight packets. The router's other records also last 10 s. There is no fault.
Right: each is blocked no later than its twin, which gets the same packets in flows of 40. With --control all flows have 40.
"""

import time

import rig
from load_rig import EdgeWatcher
from routers_rig import CONTROL, Cluster

cases = [(load, cuts) for load in (1.15, 1.2, 1.25, 1.3, 1.5) for cuts in (1, 3)]
with Cluster() as cluster:
    router, edge, began = rig.Templated(9), EdgeWatcher(cluster, every=0.1), time.time()
    for tick, _ in rig.ticks(43, 0.02, within=0.08):
        now = time.time()
        if tick % 250 == 0:
            cluster.send(router, router.datagram(router.template(), router.options([(34, 4), (36, 2)], [{34: 1000, 36: 10}])))
        records = [router.flow(f"198.18.9.{tick % 200 + 1}", 1), router.flow("198.18.10.1", 30, start=now - 10, end=now, more={7: tick % 500})][:1 + (tick % 25 == 0)]
        for nth, (load, cuts) in enumerate(cases):
            for twin, packets in enumerate((40 if CONTROL else 8, 40)):
                if tick in range(801 + 4 * nth + 2 * twin, 801 + 500 * cuts, 500):
                    records += [router.flow(f"198.18.{20 + 2 * nth + twin}.1", packets, start=now - 10, end=now, more={7: 2000 + port})
                                for port in range(round(load * 50) * 40 // packets)]
        for first in range(0, len(records), 25):
            cluster.send(router, router.datagram(router.data(records[first:first + 25])))
    print(cluster.health())
said = []
for nth, (load, cuts) in enumerate(cases):
    thin, fat = (edge.first(f"198.18.{20 + 2 * nth + twin}.1/32") for twin in (0, 1))
    print(load, cuts, *(at and round(at - began - 16 - 0.08 * nth, 1) for at in (thin, fat)))
    if fat and (not thin or thin > fat + 1):
        said.append(f"{load} times for {10 * cuts} s: " + (f"{thin - fat:.1f} s late" if thin else "never blocked"))
rig.finish(not said, "; ".join(said) or "each was blocked with its twin")
