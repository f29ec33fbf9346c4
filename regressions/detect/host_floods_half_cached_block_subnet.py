"""Floods on single addresses get only those addresses when half of each comes through a flow cache.

Input: in each of six /24s, ten hosts get 2.05 times their limit (worth 100) for 4 s. Half of each flood passes a prompt
router, and half a router whose active timeout is one second. There is no fault.
Right: the sixty hosts are blocked, and no /24.
With --control both halves pass the prompt router.
"""

import struct
import time

import detect_rig as rig

FIELDS = [(8, 4), (12, 4), (152, 8), (153, 8), (4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]


class Cache(rig.Router):
    """It exports each flow one second after its first packet."""

    def __init__(self, cluster):
        super().__init__(cluster, idle="198.18.251.1")
        self.flows = {}

    def record(self, host, kind, samples, size, source, passed, rate=None):
        # The records that keep it from falling silent leave at once.
        flow = self.flows.setdefault((host, kind, rate or self.rate), [passed - 0.009, passed, 0, passed + (0 if rate else 0.98)])
        flow[1:3] = passed, flow[2] + samples

    def send(self, _):
        if time.time() - self.templates_at > 1:
            self.templates_at = time.time()
            self.datagram(2, struct.pack("!HH", 256, len(FIELDS)) + b"".join(struct.pack("!HH", *field) for field in FIELDS))
        records = []
        for (host, kind, rate), (start, end, samples, due) in list(self.flows.items()):
            if time.time() >= due:
                del self.flows[host, kind, rate]
                records.append(bytes([203, 0, 113, 77]) + host + struct.pack(
                    "!QQBBHHIII", int(start * 1000), int(end * 1000), *rig.KINDS[kind], 443, samples, samples * 100, rate))
        for first in range(0, len(records), 32):
            self.datagram(256, b"".join(records[first:first + 32]), len(records[first:first + 32]))


with rig.cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,100k,300k\n") as cluster:
    prompt, cache = rig.Router(cluster), Cache(cluster)
    network, edge = rig.Network(prompt, cache), rig.Edge(cluster)
    network.settle(9)
    began = time.time()
    for nth in range(6):
        for router in (prompt, prompt if rig.CONTROL else cache):
            network.play(router, rig.hosts(f"198.18.{nth}.1", 10), "udp", 1_025_000, start=began + 0.2 + nth * 1.17, seconds=4)
    time.sleep(11)
    network.require_steady()
wide = [target for target in edge.seen if not target.endswith("/32")]
rig.finish(not wide and len(edge.seen) == 60, f"{len(edge.seen) - len(wide)} hosts were blocked, and these /24s: {wide}")
