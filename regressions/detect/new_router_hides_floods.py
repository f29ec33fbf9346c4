"""Floods are blocked in a new router's first seconds, whatever its clock says.

Input: an IPFIX router has exported for 12 s, with 0.7 times the limit for one host. A second router begins, with a clock that
is 4 s ahead. Half a second later two floods of two seconds begin, each at 2.05 times the limit (worth 200). One is on that host,
through the new router alone. The other is on an idle host, half through each router.
Right: both are blocked within 3 s.
With --control the new router's clock is 8 s ahead.
"""

import struct
import time

import detect_rig as rig

AHEAD = 8 if rig.CONTROL else 4
BUSY, IDLE = "198.18.0.7", "198.18.1.7"


class Ahead(rig.Router):
    def datagram(self, set_id, body, records=0):
        head = struct.pack("!HHIIIHH", 10, 20 + len(body), int(time.time() + AHEAD), self.sequence, 1, set_id, 4 + len(body))
        self.sequence += records
        self.socket.sendto(head + body, self.to[0])

    def record(self, host, kind, samples, size, source, passed, rate=None):
        return super().record(host, kind, samples, size, bytes([203, 0, 113, 77]), passed + AHEAD, rate)


with rig.cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
    old, new = rig.Router(cluster), Ahead(cluster, idle="198.18.251.1")
    network, edge = rig.Network(old), rig.Edge(cluster)
    network.play(old, BUSY, "tcp", 140_000)
    network.settle(12)
    network.routers, onset = (old, new), time.time() + 0.5
    for router, host, pps in ((new, BUSY, 410_000), (old, IDLE, 205_000), (new, IDLE, 205_000)):
        network.play(router, host, "udp", pps, start=onset, seconds=2.05)
    time.sleep(10)
    network.require_steady()
times = {host: (at := edge.first(host + "/32")) and round(at - onset, 2) for host in (BUSY, IDLE)}
rig.finish(all(it and it <= 3 for it in times.values()), f"seconds to block: {times}; {edge.story(onset)}")
