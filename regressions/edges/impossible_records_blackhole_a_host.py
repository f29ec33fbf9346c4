"""A host gets an even flood of 100 kpps, which is filtered. That is a third of its row's `blackhole_pps`. For six seconds, the router
also sends two records a second for it whose flows end before they start. Those are "no evidence", and "cannot cause a block".

Right: the host is not blackholed. With `--peaks`, no record's peak may be surely over 105 kpps either.
The control has no such records.
"""

import socket
import struct
import sys
import time

from load_rig import Cluster
from rig import broken, finish, ticks

FIELDS = [(8, 4), (12, 4), (152, 8), (153, 8), (4, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]
TEMPLATE = struct.pack("!HHHH", 2, 8 + 4 * len(FIELDS), 256, len(FIELDS)) + b"".join(struct.pack("!HH", *it) for it in FIELDS)

with Cluster("customer,prefix,host_pps,blackhole_pps\nacme,10.0.0.0/24,25k,300k\n") as cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    router, sequence = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0
    for tick, at in ticks(32, within=0.09):
        ms = int(time.time() * 1000)
        flows = [(1 if at >= 8 else 10 + (2 * tick + k) % 200, ms, 1) for k in range(2)]
        flows += [(1, ms + 5000, 200)] * (20 <= at < 26 and tick % 25 == 0 and "--control" not in sys.argv)
        data = b"".join(bytes([192, 0, 2, 1, 10, 0, 0, last]) + struct.pack("!QQBHHIII", start, ms, 17, 1024 + 3 * tick + k, 443, packets, 100 * packets, 1000)
                        for k, (last, start, packets) in enumerate(flows))
        body = TEMPLATE * (tick % 50 == 0) + struct.pack("!HH", 256, 4 + len(data)) + data
        router.sendto(struct.pack("!HHIII", 10, 16 + len(body), ms // 1000, sequence, 1) + body, (host, int(port)))
        sequence += len(flows)
    filters = list(cluster.filters().values())
    if len(filters) != 1:
        broken(f"the filters are {filters}")
    peak = cluster.ask("controller-0", "/api/v1/attacks")[1]["attacks"][0]["totals"]["peak"]["packets"] // 1000
    finish(filters[0]["mitigation"] == "filter" and (peak <= 105 or "--peaks" not in sys.argv), f"the host has a {filters[0]['mitigation']}, and the peak is at least {peak} kpps")
