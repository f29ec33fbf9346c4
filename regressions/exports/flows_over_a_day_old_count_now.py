"""As exports/old_flows_count_now_and_block in IPFIX, but the flows ended 25 hours ago.

Right: nothing is blocked, and no complete window of the present holds that traffic.
With --control they ended an hour ago.
"""

import time

import exports_rig
import rig
from exports_rig import HOST, Export
from routers_rig import CONTROL, Cluster, next_second

IDLE, SCAN = 3600 if CONTROL else 90_000, 10
VERSION = 10

with Cluster() as cluster:
    sampler, export = exports_rig.Sampler(), Export(cluster, VERSION)
    began = next_second(0.3)
    for tick, _ in rig.ticks(44):
        if tick % (SCAN * 50) == 0:
            first = time.time() - IDLE - SCAN
            export.add([flow._replace(start=first + n / 50, end=first + n / 50) for n, flow in enumerate(sampler.take(HOST, 50, SCAN))])
        export.tick()
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 8, int(began) + 38))
    print(counts, cluster.health())
most = max((packets for status, packets, _ in counts if status == "complete"), default=0)
rig.finish(not blocked and (CONTROL or not most),
           f"blocked {blocked}, whose traffic was 50000 packets a second for a limit of 200000; the fullest complete window has {most} packets")
