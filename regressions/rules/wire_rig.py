"""Routers of all four formats. A flow is (host, protocol, samples, size[, start, end]). Every router samples 1 in 1,000."""

import functools
import ipaddress
import socket
import struct
import time

RATE, NUMBERS = 1000, {"tcp": 6, "udp": 17, "icmp": 1, "gre": 47, "esp": 50}


@functools.cache
def packed(host):
    return ipaddress.ip_address(host).packed


def number_of(protocol, address):
    return 58 if protocol == "icmp" and len(address) == 16 else NUMBERS[protocol]


class Sender:
    def __init__(self, cluster, number, collector):
        host, port = cluster.nodes[f"collector-{collector}"]["flows"].split(":")
        self.to, self.address = (host, int(port)), f"127.1.0.{number + 1}"
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((self.address, 0))
        self.boot, self.sequence, self.templates_at = time.time() - 5000, 0, 0

    def up(self, at):
        return int((at - self.boot) * 1000)


class Templated(Sender):
    """NetFlow v9 or IPFIX, with the rate in each record. `active` is an active timeout to announce."""

    def __init__(self, cluster, number, collector, version=10, active=None, idle=1):
        super().__init__(cluster, number, collector)
        self.version, self.active, self.idle = version, active, idle

    def datagram(self, set_id, body, records, is_data=True):
        now, body = time.time(), body + bytes(-len(body) % 4)
        body = struct.pack("!HH", set_id, 4 + len(body)) + body
        if self.version == 9:
            head = struct.pack("!HHIIII", 9, records, self.up(now), int(now), self.sequence, 1)
        else:
            head = struct.pack("!HHIII", 10, 16 + len(body), int(now), self.sequence, 1)
        self.sequence += 1 if self.version == 9 else records * is_data
        self.socket.sendto(head + body, self.to)

    def send(self, flows):
        is_v9 = self.version == 9
        if time.time() - self.templates_at > 1:
            self.templates_at = time.time()
            rest = ([(22, 4), (21, 4)] if is_v9 else [(152, 8), (153, 8)]) + [(4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 8), (34, 4)]
            for number, ends in ((256, [(8, 4), (12, 4)]), (257, [(27, 16), (28, 16)])):
                fields = b"".join(struct.pack("!HH", *field) for field in ends + rest)
                self.datagram(0 if is_v9 else 2, struct.pack("!HH", number, 11) + fields, 1, False)
            if self.active:
                counts, scope = ((4, 8), 1) if is_v9 else ((3, 1), 144)
                self.datagram(1 if is_v9 else 3, struct.pack("!9H", 300, *counts, scope, 4, 36, 2, 37, 2), 1, False)
                self.datagram(300, struct.pack("!IHH", 1, self.active, self.idle), 1)
        for number, length in ((256, 4), (257, 16)):
            some = [flow for flow in flows if len(packed(flow[0])) == length]
            for first in range(0, len(some), 18):
                part, now, out = some[first:first + 18], time.time(), b""
                for host, protocol, samples, size, *span in part:
                    start, end = span or (now, now)
                    times = struct.pack("!II", self.up(start), self.up(end)) if is_v9 else struct.pack("!QQ", int(start * 1000), int(end * 1000))
                    out += (0xCB007109).to_bytes(length, "big") + packed(host) + times
                    out += struct.pack("!BBHHIQI", number_of(protocol, packed(host)), 0x10, 40000, 443, samples, samples * size, RATE)
                self.datagram(number, out, len(part))


class Sflow(Sender):
    samples = 0

    @staticmethod
    @functools.cache
    def record(host, protocol, size):
        to = packed(host)
        if len(to) == 4:
            ip = b"\x08\x00" + struct.pack("!BBHHHBBHI", 0x45, 0, size - 14, 0, 0, 64, NUMBERS[protocol], 0, 0xCB007109) + to
        else:
            ip = b"\x86\xdd" + struct.pack("!IHBB", 6 << 28, size - 54, number_of(protocol, to), 64) + packed("2001:db8:ffff::9") + to
        head = bytes(12) + ip + struct.pack("!HHIIBBHHH", 40000, 443, 0, 0, 0x50, 0x10, 0, 0, 0)
        body = struct.pack("!IIII", 1, size, 0, len(head)) + head + bytes(-len(head) % 4)
        return struct.pack("!II", 1, len(body)) + body

    def send(self, flows):
        each = [self.record(host, protocol, size) for host, protocol, samples, size in flows for _ in range(samples)]
        each += [self.record("192.0.2.77", "udp", 100)] * (16 - len(each))
        for first in range(0, len(each), 8):
            self.sequence += 1
            part = each[first:first + 8]
            out = struct.pack("!II4sIIII", 5, 1, packed(self.address), 0, self.sequence, self.up(time.time()), len(part))
            for item in part:
                self.samples += 1
                out += struct.pack("!10I", 1, 32 + len(item), self.samples, 1, RATE, self.samples * RATE % 2**32, 0, 1, 2, 1) + item
            self.socket.sendto(out, self.to)
