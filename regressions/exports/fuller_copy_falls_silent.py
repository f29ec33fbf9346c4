"""When the fuller of a router's two exports falls silent, windows are not complete without what only it had.

Input: as exports/flood_in_the_fuller_copy_is_missed: IPv4 flows go to two collectors, IPv6 flows only to the second. An IPv6 host is flooded
at 2.5 times its limit from second 10 on. At second 20 the router's path to the second collector is cut. --long goes on for 85 s, and --kill also kills that collector.
Right: no complete window is low, and the rule stays.
With --control the path to the first collector is cut instead.
"""

import signal
import sys

import exports_rig
import rig
from exports_rig import HOST6, Export
from routers_rig import CONTROL, Cluster, next_second, summary

END = 105 if "--long" in sys.argv else 50

with Cluster(collectors=2) as cluster:
    sampler, exports = exports_rig.Sampler(), [Export(cluster, 9, 0), Export(cluster, 9, 1)]
    began = next_second()
    for tick, elapsed in rig.ticks(END):
        v4 = [flow for host in range(20) for flow in sampler.take(f"198.18.{host}.7", 75)]
        v6 = sampler.take(HOST6, 50 if elapsed < 10 else 500)
        exports[not CONTROL].is_cut = elapsed >= 20
        if tick == 20 * 50 and "--kill" in sys.argv:
            cluster.signal(f"collector-{int(not CONTROL)}", signal.SIGKILL)
        for export, flows in zip(exports, (v4, v4 + v6)):
            export.add(flows)
            export.tick()
        if tick == 19 * 50:
            before = cluster.blocked()
    epochs = range(int(began) + 22, int(began) + END - 5)
    complete, share = exports_rig.ratio(exports_rig.read(cluster, sampler, epochs, HOST6))
    blocked, counts = cluster.blocked(), cluster.counts(epochs, HOST6)
    print(cluster.health())
rig.finish((not complete or share > 0.9) and blocked == before,
           f"rules before the cut {before}, at the end {blocked}; the host gets 500000 packets a second, and windows since the cut are {summary(counts)}")
