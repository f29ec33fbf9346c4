"""A carpet behind a prompt router is detected within a second, though its /24's innocent traffic passes a flow cache.

Input: four /24s have TCP at 0.65 times their limit, through a router whose active timeout is one second. Each then gets a UDP
carpet at 2.05 times its limit (worth 300), wholly through a prompt router. It is spread over 30 hosts, each at a fifth of its own limit.
Right: each /24 is blocked within 1.1 s, which allows 0.1 s for the edge.
With --control the innocent traffic passes the prompt router too.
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
    for nth in range(4):
        network.play(prompt if rig.CONTROL else cache, rig.hosts(f"198.18.{nth}.200", 20), "tcp", 195_000)
    network.settle(12)
    onsets = [time.time() + 0.2 + nth * 1.27 for nth in range(4)]
    for nth, onset in enumerate(onsets):
        network.play(prompt, rig.hosts(f"198.18.{nth}.1", 30), "udp", 615_000, start=onset, seconds=4)
    time.sleep(8)
    network.require_steady()
times = [(at := edge.first(f"198.18.{nth}.0/24")) and round(at - onset, 2) for nth, onset in enumerate(onsets)]
rig.finish(all(it and it <= 1.1 for it in times), f"seconds to block: {times}")
