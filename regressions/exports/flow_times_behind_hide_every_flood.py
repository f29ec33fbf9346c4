"""A prompt router whose flow times stand an hour behind its headers still gets its floods blocked, or at least no complete zeros.

Input: a NetFlow v9 router (--v5, --ipfix) that has been up for 83 minutes sends every 20 ms. Its flows' times are an hour behind its headers.
--long adds 130 s at the start. A host gets a quarter of its limit for 12 s, then 3 times its limit for 15 s.
Right: the host is blocked, and no complete window is low.
With --control the flow times are right.
"""

import sys

import exports_rig
import rig
from exports_rig import HOST, Export
from routers_rig import CONTROL, Cluster, next_second, summary

VERSION = 10 if "--ipfix" in sys.argv else 5 if "--v5" in sys.argv else 9
MORE = 130 * ("--long" in sys.argv)

with Cluster() as cluster:
    sampler, export = exports_rig.Sampler(), Export(cluster, VERSION)
    stamp = (lambda at: at) if CONTROL else (lambda at: at - 3600)
    began = next_second()
    for tick, elapsed in rig.ticks(27 + MORE):
        export.add([it._replace(start=stamp(it.start), end=stamp(it.end)) for it in sampler.take(HOST, 50 if elapsed < 12 + MORE else 600)])
        export.tick()
    epochs = range(int(began) + 13 + MORE, int(began) + 22 + MORE)
    blocked, counts = cluster.blocked(), cluster.counts(epochs)
    complete, share = exports_rig.ratio(exports_rig.read(cluster, sampler, epochs))
    print(cluster.api("/exporters"), cluster.api("/problems"))
rig.finish(bool(blocked) and (not complete or share > 0.9), f"blocked {blocked} at 600000 packets a second for a limit of 200000; windows: {summary(counts)}")
