"""Four hosts get even floods of 200 kpps, which are filtered. That is 0.9 times their rows' `blackhole_pps`. Then the clock of each
one's IPFIX router steps once, by -1, -60, 0.5 or 2 s. The floods do not change.

Right: no host is blackholed. With `--peaks`, no record's peak may be surely over 210 kpps either.
In the control no clock steps.
"""

import socket
import struct
import sys
import time

from load_rig import Cluster
from rig import broken, finish, ticks

STEPS = [0] * 4 if "--control" in sys.argv else [-1, -60, 0.5, 2]
FIELDS = [(8, 4), (12, 4), (152, 8), (153, 8), (4, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]
TEMPLATE = struct.pack("!HHHH", 2, 8 + 4 * len(FIELDS), 256, len(FIELDS)) + b"".join(struct.pack("!HH", *it) for it in FIELDS)

with Cluster("customer,prefix,host_pps,blackhole_pps\n" + "".join(f"c{n},10.{n}.0.0/24,50k,222k\n" for n in range(4))) as cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    routers = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in STEPS]
    for n, router in enumerate(routers):
        router.bind((f"127.1.0.{n + 1}", 0))
    start, worst = time.monotonic(), 0
    for tick, at in ticks(36, within=0.09):
        worst = max(worst, time.monotonic() - start - at)
        for n, (router, step) in enumerate(zip(routers, STEPS)):
            clock = time.time() + step * (at >= 22)
            hosts = [1] * 4 if at >= 8 else [10, 11, 12, 13] if tick % 10 == 0 else [20 + (4 * tick + k) % 200 for k in range(4)]
            data = b"".join(bytes([192, 0, 2, 1, 10, n, 0, last]) + struct.pack("!QQBHHIII", *[int(clock * 1000)] * 2, 17, 1024 + 4 * tick + k, 443, 1, 100, 1000)
                            for k, last in enumerate(hosts))
            body = TEMPLATE * (tick % 50 == 0) + struct.pack("!HH", 256, 4 + len(data)) + data
            router.sendto(struct.pack("!HHIII", 10, 16 + len(body), int(clock), 4 * tick, 1) + body, (host, int(port)))
    if worst > 0.05 and "--peaks" in sys.argv:
        broken(f"this machine held a router up for {worst * 1000:.0f} ms, so a second of its own was over the bound")
    filters = cluster.filters()
    if len(filters) != 4:
        broken(f"the filters are {list(filters)}")
    peaks = [it["totals"]["peak"]["packets"] // 1000 for it in cluster.ask("controller-0", "/api/v1/attacks")[1]["attacks"]]
    blackholed = [target for target, it in filters.items() if it["mitigation"] == "blackhole"]
    finish(not blackholed and (max(peaks) <= 210 or "--peaks" not in sys.argv), f"{len(blackholed)} of 4 hosts are blackholed at 200 of 222 kpps, and the peaks are at least {peaks} kpps")
