"""What the checks of exports share: one sampler with several destinations, and a watcher of windows."""

import collections
import ipaddress
import random
import struct
import threading
import time

import rig
from routers_rig import HOST

HOST6 = "2001:db8:100::7"
RATE = 1000
Flow = collections.namedtuple("Flow", "src port dst packets start end")


class Export:
    """What a router sends to one destination, with its own socket, numbers and buffer.

    The buffer leaves when it is full, and every `every` seconds from `phase` on. `version` is 5, 9, 10 or "sflow".
    """

    frame = 518

    def __init__(self, cluster, version, collector=0, address="127.0.0.2", domain=0, every=0.02, phase=0.0, agent=None,
                 boot=None, rate=RATE, timeout=None):
        self.cluster, self.version, self.collector, self.every, self.phase = cluster, version, collector, every, phase
        self.rate, self.timeout, self.domain, self.is_cut = rate, timeout, domain, False
        if version == "sflow":
            self.router = rig.Sflow(address)
            self.router.agent = agent or address
        else:
            self.router = rig.V5(address) if version == 5 else rig.Templated(version, address, domain)
        self.router.boot = boot or cluster.__dict__.setdefault("boot", self.router.boot)
        self.buffer, self.turn, self.announced_at, self.most = [], None, 0, 8 if version == "sflow" else 20

    def send(self, datagram):
        if not self.is_cut:
            self.cluster.send(self.router, datagram, self.collector)

    def add(self, flows):
        self.buffer += flows

    def tick(self):
        now = time.time()
        if self.version in (9, 10) and now - self.announced_at >= 5:
            self.announced_at, router = now, self.router
            values = {34: self.rate, **({36: self.timeout} if self.timeout else {})}
            self.send(router.datagram(self.with_family(False, router.template), self.with_family(True, router.template, 257),
                                      router.options([(key, 4) for key in values], [values])))
        turn = (now - self.phase) // self.every
        is_due, self.turn = turn != self.turn, turn
        while len(self.buffer) >= self.most or self.buffer and is_due:
            self.send(self.pack(self.buffer[:self.most]))
            del self.buffer[:self.most]

    def with_family(self, is_v6, make, *arguments):
        self.router.fields = ([(27, 16), (28, 16)] if is_v6 else [(8, 4), (12, 4)]) + self.router.fields[2:]
        return make(*arguments)

    def pack(self, flows):
        router = self.router
        if self.version == "sflow":
            packets = [rig.ip_packet(it.dst, length=self.frame - 18, src=it.src, payload=rig.transport(rig.UDP, ports=(it.port, 443))) for it in flows]
            return router.datagram([router.sample([rig.raw_header(rig.ethernet(it)[:128], self.frame)], self.rate) for it in packets])
        if self.version == 5:
            out = bytearray(router.datagram([(it.dst, it.packets, 500 * it.packets, it.start, it.end) for it in flows], self.rate))
            out[21] = self.domain
            for at, flow in zip(range(24, len(out), 48), flows):
                out[at:at + 4], out[at + 32:at + 34] = rig.packed(flow.src), struct.pack("!H", flow.port)
            return bytes(out)
        sets = []
        for is_v6 in (False, True):
            rows = [router.flow(it.dst, it.packets, start=it.start, end=it.end, more={8: it.src, 27: it.src, 28: it.dst, 7: it.port})
                    for it in flows if (":" in it.dst) == is_v6]
            sets += [self.with_family(is_v6, router.data, rows, 256 + is_v6)] if rows else []
        return router.datagram(*sets)


class Sampler:
    """Makes one-packet flows from random senders, and keeps each host's true packets in each second."""

    def __init__(self):
        self.truth, self.due = collections.Counter(), collections.Counter()

    def take(self, host, per_second, every=0.02):
        """Call it once a tick, with the host's samples a second."""
        whole, self.due[host] = divmod(self.due[host] + per_second * every + 1e-9, 1)
        now = time.time()
        self.truth[host, int(now)] += int(whole) * RATE
        base = ipaddress.ip_address("2001:db8:ffff::" if ":" in host else "203.0.113.0")
        return [Flow(str(base + random.randrange(1, 255)), random.randrange(1024, 65536), host, 1, now, now) for _ in range(int(whole))]

    def long(self, host, packets, start, end, port=40000):
        """One flow, evenly spread."""
        for epoch in range(int(start), int(end) + 1):
            self.truth[host, epoch] += packets * RATE * (min(end, epoch + 1) - max(start, epoch)) / (end - start)
        return [Flow(rig.OUTSIDE, port, host, packets, start, end)]


class Watcher(threading.Thread):
    """Keeps, for each second, the first answer that called it complete."""

    def __init__(self, cluster, hosts, since):
        super().__init__(daemon=True)
        self.cluster, self.hosts, self.since, self.first, self.is_over = cluster, hosts, int(since), {}, False
        self.start()

    def read(self, epoch):
        code, window = self.cluster.ask("controller-0", f"/api/v1/windows/{epoch}/counts", {"targets": self.hosts})
        return window if code == 200 else None

    def run(self):
        while not self.is_over:
            for epoch in range(max(self.since, int(time.time()) - 100), int(time.time()) - 1):
                window = None if epoch in self.first else self.read(epoch)
                if window and window["status"] == "complete":
                    self.first[epoch] = window
                elif window and window["status"] == "open":
                    break
            time.sleep(0.5)

    def finish(self):
        self.is_over = True
        self.join()


def read(cluster, sampler, epochs, host=HOST):
    """For each second: its status, the host's packets, the true packets, and the reasons for what is missing."""
    return [(status, packets, round(sampler.truth[host, epoch]), reasons)
            for epoch, (status, packets, reasons) in zip(epochs, cluster.counts(epochs, host))]


def ratio(rows):
    """How many of the seconds are complete, and their packets over their true packets."""
    complete = [row for row in rows if row[0] == "complete"]
    return len(complete), sum(row[1] for row in complete) / max(1, sum(row[2] for row in complete))


def warnings(cluster):
    return sorted({warning for item in cluster.health() for warning in item["warnings"] or ()})
