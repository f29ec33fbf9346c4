"""One IPFIX router whose records say when each flow began and ended, and a row that is blackholed above 100 kpps."""

import socket
import struct
import sys
import time

from load_rig import Cluster
from rig import broken, finish, ticks

CONTROL = "--control" in sys.argv
FIELDS = [(8, 4), (12, 4), (152, 8), (153, 8), (4, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]
TEMPLATE = struct.pack("!HHHH", 2, 8 + 4 * len(FIELDS), 256, len(FIELDS)) + b"".join(struct.pack("!HH", *it) for it in FIELDS)


def flow(port, start_ms, end_ms, packets, protocol=17, host=1):
    return bytes([192, 0, 2, 1, 10, 0, 0, host]) + struct.pack("!QQBHHIII", start_ms, end_ms, protocol, port, 443, packets, 100 * packets, 1000)


def export(cluster, seconds, flows):
    """Sends `flows(tick, at, ms)` 50 times a second."""
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    router, sequence = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0
    for tick, at in ticks(seconds, within=0.09):
        ms = int(time.time() * 1000)
        records = flows(tick, at, ms)
        data = b"".join(records)
        body = TEMPLATE * (tick % 50 == 0) + struct.pack("!HH", 256, 4 + len(data)) + data
        router.sendto(struct.pack("!HHIII", 10, 16 + len(body), ms // 1000, sequence, 1) + body, (host, int(port)))
        sequence += len(records)


def expect_blackhole(seconds, flood):
    """Plays `flood(tick, ms)` after eight seconds of light traffic, which goes on beside it."""
    def flows(tick, at, ms):
        return [flow(1024 + tick, ms, ms, 1, protocol=6, host=10 + tick % 200), *(flood(tick - 400, ms) if tick >= 400 else [])]

    with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps,udp_pps,blackhole_pps\nacme,10.0.0.0/24,unlimited,unlimited,unlimited,25k,100k\n") as cluster:
        export(cluster, 8 + seconds, flows)
        steps = [it["mitigation"] for it in cluster.filters().values()]
        if len(steps) != 1:
            broken(f"the filters' steps are {steps}")
        finish(steps == ["blackhole"], f"after {seconds} s, the host has a {steps[0]}")
