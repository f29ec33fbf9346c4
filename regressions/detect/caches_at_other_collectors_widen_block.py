"""Floods on single addresses that come through two one-second flow caches and an sFlow router must not block their /24.

Input: three steady routers sample 1 in 1,000: sFlow, an IPFIX cache that is scanned every second, and a v9 cache that is scanned
every 100 ms. All timeouts are 1 s. In each of ten /24s, one host has TCP at 0.3 times its limit through all three. Then
eleven hosts get SYNs at 2.2 times their limit, a third through each router. So the /24's other traffic shows both caches,
in the flood's own proportions. Each /24 starts a tenth of a second later in its second.
Right: no /24 is blocked (D14).
Each router has a collector of its own. With --control all three export to one collector.
"""

import os
import time

import detect_rig
import mixed_rig
from detect_rig import CONTROL

BUSY = int(os.environ.get("BUSY", "1"))  # hosts with TCP in each /24
STARTS = [14.05 + 3.1 * n for n in range(10)]

with detect_rig.cluster("customer,prefix,host_pps,subnet_pps\nidle,198.18.0.0/16,9M,9M\nacme,10.0.0.0/16,100k,400k\n", collectors=3) as cluster:
    time.sleep(2)
    routers = [mixed_rig.Router(cluster, "ipfix", active=1, idle=1, scan=1), mixed_rig.Router(cluster, "sflow", collectors=(0 if CONTROL else 1,)),
               mixed_rig.Router(cluster, "v9", active=1, idle=1, scan=0.1, collectors=(0 if CONTROL else 2,))]
    streams = []
    for n, start in enumerate(STARTS):
        streams += [[router, bytes([10, 0, n, 100 + host]), "tcp", 10, 0, 99, 0] for router in routers for host in range(BUSY)]
        streams += [[router, bytes([10, 0, n, host]), "syn", 220 / 3, start, start + 5, 0] for router in routers for host in range(1, 12)]
    edge, began, latest = detect_rig.Edge(cluster, 0.1), time.time(), 0
    for tick in range(5000):
        now = tick / 100
        time.sleep(max(0, began + now - time.time()))
        for stream in streams:
            router, host, kind, samples, start, end, _ = stream
            while stream[6] < (min(now, end) - start) * samples:
                stream[6] += 1
                router.sample(began + now, host, kind, 100 * routers.index(router) + stream[6] % 5, 100)
        for router in routers:
            router.tick(began + now)
        latest = max(latest, time.time() - began - now)
    edge.is_over = True
if latest > 0.09 or not edge.seen:
    detect_rig.broken(f"the routers were up to {latest:.2f} s late, and there are {len(edge.seen)} filters")
wide = [f"10.0.{n}.0/24 at {at - began - start:.2f} s" for n, start in enumerate(STARTS) if (at := edge.first(f"10.0.{n}.0/24"))]
detect_rig.finish(not wide, f"{len(edge.seen) - len(wide)} of 110 hosts and {len(wide)} of 10 /24s were blocked: {wide}")
