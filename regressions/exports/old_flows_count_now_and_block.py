"""Flows that ended long ago are not counted in the present second, and block nobody.

Input: a NetFlow v9 router (IPFIX with --ipfix, v5 with --v5) has a right clock and an idle timeout of an hour, which is softflowd's
default for TCP. It scans its cache every 10 s. A host got an even quarter of its limit an hour ago, in one-packet flows.
Each record has its true times.
Right: nothing is blocked, and no complete window of the present holds that traffic.
With --control the idle timeout is 15 s, and only the blocks are judged.
"""

import sys
import time

import exports_rig
import rig
from exports_rig import HOST, Export
from routers_rig import CONTROL, Cluster, next_second

IDLE, SCAN = 15 if CONTROL else 3600, 10
VERSION = 10 if "--ipfix" in sys.argv else 5 if "--v5" in sys.argv else 9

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
