"""Steady routers of several kinds (sFlow, and v5, v9 or IPFIX with or without a flow cache), fed with sampled packets."""
import socket
import struct
import time

# IP protocol, TCP flags, source port (None: the flow's own).
KINDS = {"tcp": (6, 0x10, None), "syn": (6, 2, None), "udp": (17, 0, None), "ntp": (17, 0, 123), "dns": (17, 0, 53),
         "icmp": (1, 0, 0), "gre": (47, 0, 0), "esp": (50, 0, 0)}


class Router:
    """With `active` at 0 there is no cache. Otherwise it is scanned every `scan` seconds. Call `tick` every 10 ms."""
    count = 0

    def __init__(self, cluster, form, rate=1000, active=0, idle=0, scan=0.01, collectors=(0,), phase=0, whole=False):
        Router.count += 1
        self.form, self.rate, self.active, self.idle, self.scan = form, rate, active, idle, scan
        self.whole = whole  # IPFIX flow times in whole seconds
        self.to = [(h, int(p)) for h, p in (cluster.nodes[f"collector-{n}"]["flows"].split(":") for n in collectors)]
        self.address = f"127.1.0.{Router.count}"
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((self.address, 0))
        self.boot, self.next_scan, self.told, self.first_sent = time.time() - 86400 * Router.count, time.time() + phase * scan, 0, {}
        self.flows, self.sequence, self.samples, self.ticks = {}, 0, 0, 0

    def sample(self, at, host, kind, flow, size):
        key = host, kind, flow, size
        if key in self.flows:
            entry = self.flows[key]
            entry[1], entry[2] = at, entry[2] + 1
        else:
            self.flows[key] = [at, at, 1]

    def send(self, datagram):
        for to in self.to:
            self.socket.sendto(datagram, to)

    def up(self, at):
        return int((at - self.boot) * 1000)

    def sets(self, number, body, count, is_data):
        now, body = time.time(), body + bytes(-len(body) % 4)
        body = struct.pack("!HH", number, 4 + len(body)) + body
        if self.form == "v9":
            self.send(struct.pack("!HHIIII", 9, count, self.up(now), int(now), self.sequence, 1) + body)
        else:
            self.send(struct.pack("!HHIII", 10, 16 + len(body), int(now), self.sequence, 1) + body)
        self.sequence += 1 if self.form == "v9" else count * is_data

    def tick(self, now):
        self.ticks += 1
        self.sample(now, bytes([198, 18, 250, self.ticks % 200]), "tcp", self.ticks + hash(self.address) % 9999, 100)
        if now < self.next_scan and self.scan > 0.01:
            return
        self.next_scan += self.scan
        due = [(k, v) for k, v in self.flows.items() if now - v[0] >= self.active or now - v[1] >= self.idle]
        out = {4: [], 16: []}
        for key, (start, end, n) in due:
            del self.flows[key]
            host, kind, flow, size = key
            self.first_sent.setdefault((host, kind), now)
            protocol, flags, port = KINDS[kind]
            six = len(host) == 16
            protocol = 58 if six and protocol == 1 else protocol
            source = (b"\x20\x01\x0d\xb8\xff\xff" + bytes(7) if six else b"\x64") + (flow % 2**24).to_bytes(3, "big")
            ports = (0, 0) if port == 0 else (port or 20000 + flow % 40000, 443)
            if self.form == "sflow":
                ip = struct.pack("!HIHBB", 0x86DD, 6 << 28, size - 40, protocol, 60) if six else struct.pack("!HBBHHHBBH", 0x800, 0x45, 0, size, 1, 0, 60, protocol, 0)
                head = (bytes(12) + ip + source + host + struct.pack("!HHIIBB", *ports, 40 << 16, 1, 0x50, flags)).ljust(76, b"\0")
                for _ in range(n):
                    self.samples += 1
                    out[4].append(struct.pack("!16I", 1, 132, self.samples, 1, self.rate, self.samples * self.rate % 2**32, 0, 1, 2, 1, 1, 92, 1, size + 18, 4, 76) + head)
            elif self.form == "v5":
                out[4].append(source + host + struct.pack("!IHHIIIIHHxBB9x", 0, 1, 2, n, n * size, self.up(start), self.up(end), *ports, flags, protocol))
            else:
                times = struct.pack("!II", self.up(start), self.up(end)) if self.form == "v9" else struct.pack("!QQ", int(start * 1000), int(end * 1000))
                times = struct.pack("!II", int(start), int(end)) if self.whole else times
                out[len(host)].append(source + host + times + struct.pack("!BBHHIII", protocol, flags, *ports, n, n * size, self.rate))
        if self.form in ("v9", "ipfix") and now - self.told >= 1:
            self.told = now
            rest = ([(22, 4), (21, 4)] if self.form == "v9" else [(150, 4), (151, 4)] if self.whole else [(152, 8), (153, 8)]) + [(4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]
            for number, ends in ((260, [(8, 4), (12, 4)]), (272, [(27, 16), (28, 16)])):
                self.sets(0 if self.form == "v9" else 2, struct.pack("!HH", number, 11) + b"".join(struct.pack("!HH", *f) for f in ends + rest), 1, False)
        most = 9 if self.form == "sflow" else 20
        for length, records in out.items():
            for first in range(0, len(records), most):
                part, at = records[first:first + most], time.time()
                if self.form == "sflow":
                    self.sequence += 1
                    self.send(struct.pack("!II4sIIII", 5, 1, socket.inet_aton(self.address), 0, self.sequence, self.up(at), len(part)) + b"".join(part))
                elif self.form == "v5":
                    self.send(struct.pack("!HHIIIIHH", 5, len(part), self.up(at), int(at), int(at % 1 * 1e9), self.sequence, 0, 0x4000 | self.rate) + b"".join(part))
                    self.sequence += len(part)
                else:
                    self.sets(256 + length, b"".join(part), len(part), True)
