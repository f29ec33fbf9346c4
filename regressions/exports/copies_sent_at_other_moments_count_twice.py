"""Two copies count once though the router sends them at different moments.

Input: one router sends the same 150 samples a second to two collectors, from one address, in one format and domain. Each
destination's datagrams leave once a second, half a second apart. The format is NetFlow v9, or sFlow with --sflow. With
--declared the router has `exports = "copies"`.
The host's traffic is 0.75 times its limit. With --packing it is 25 samples a second, and a v9 datagram leaves only when it is
full, which is at 20 records for one destination and 17 for the other.
Right: nothing is blocked, and no complete window holds more than the true count.
With --control both destinations' datagrams leave at the same moment.
"""

import sys
import time

import exports_rig
import rig
from exports_rig import HOST, Export
from routers_rig import CONTROL, Cluster, next_second

TOML = '[[exporters.router]]\naddress = "127.0.0.2"\nexports = "copies"\n' * ("--declared" in sys.argv)
VERSION = "sflow" if "--sflow" in sys.argv else 9
PACKING = "--packing" in sys.argv

with Cluster(collectors=2, toml=TOML) as cluster:
    sampler, held = exports_rig.Sampler(), [[], []]
    exports = [Export(cluster, VERSION, 0, every=1, phase=0.1), Export(cluster, VERSION, 1, every=1, phase=0.1 if CONTROL else 0.6)]
    if PACKING:
        exports = [Export(cluster, 9, collector, every=1e9) for collector in (0, 1)]
        exports[1].most = 20 if CONTROL else 17
    began = next_second()
    for _ in rig.ticks(30):
        flows = sampler.take(HOST, 25 if PACKING else 150)
        for export, buffer in zip(exports, held):
            buffer += flows
            if PACKING or (time.time() - export.phase) // 1 != export.turn:
                export.add(buffer)
                buffer.clear()
                export.tick()
    complete, share = exports_rig.ratio(exports_rig.read(cluster, sampler, range(int(began) + 8, int(began) + 25)))
    blocked, warnings = cluster.blocked(), exports_rig.warnings(cluster)
rig.finish(not blocked and share < 1.1,
           f"blocked {blocked}; {complete} of 17 windows are complete, with {share:.0%} of the true packets; the router's warnings are {warnings}")
