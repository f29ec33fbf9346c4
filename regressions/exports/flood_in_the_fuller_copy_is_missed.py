"""A flood is blocked and counted though only one of a router's two exports has it.

Input: a NetFlow v9 router sends 1,500 IPv4 samples a second to two collectors. Its IPv6 flows go only to the second
collector, as when one flow monitor names one exporter. An IPv6 host gets a quarter of its limit for 14 s, and then 2.5 times
its limit for 20 s. Nothing is lost, and no node fails. With --declared the router has `exports = "copies"`.
Right: the host is blocked within 3 s, and no complete window is low.
With --control the IPv6 flows go to both collectors.
"""

import sys
import time

import exports_rig
import rig
from exports_rig import HOST6, Export
from routers_rig import CONTROL, Cluster, next_second

TOML = '[[exporters.router]]\naddress = "127.0.0.2"\nexports = "copies"\n' * ("--declared" in sys.argv)

with Cluster(collectors=2, toml=TOML) as cluster:
    sampler, exports, blocked_at = exports_rig.Sampler(), [Export(cluster, 9, 0), Export(cluster, 9, 1)], None
    began = next_second()
    for tick, elapsed in rig.ticks(35):
        v4 = [flow for host in range(20) for flow in sampler.take(f"198.18.{host}.7", 75)]
        v6 = sampler.take(HOST6, 0 if elapsed < 1 else 50 if elapsed < 15 else 500)
        exports[0].add(v4 + v6 * CONTROL)
        exports[0].tick()
        if elapsed >= 0.5:
            exports[1].add(v4 + v6)
            exports[1].tick()
        if elapsed > 15 and tick % 25 == 0 and not blocked_at and cluster.blocked():
            blocked_at = time.time() - began - 15
    complete, share = exports_rig.ratio(exports_rig.read(cluster, sampler, range(int(began) + 8, int(began) + 30), HOST6))
    warnings = exports_rig.warnings(cluster)
rig.finish(blocked_at is not None and blocked_at <= 3.5 and (not complete or share > 0.95),
           f"the flood was {f'blocked within {blocked_at:.1f} s' if blocked_at else 'not blocked in 20 s'}; {complete} of 22 windows "
           f"are complete, with {share:.0%} of the host's packets; the router's warnings are {warnings}")
