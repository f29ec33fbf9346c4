"""Evenly paced streams of packets of known shapes, behind one IPFIX router and a simulated edge that applies real matches."""

import ipaddress
import random
import struct
import threading
import time

from load_rig import NOW, PROTOCOLS, RATE, Traffic

FLAGS = {"fin": 1, "syn": 2, "rst": 4, "psh": 8, "ack": 16, "urg": 32}
# A shape is (protocol, source port, destination port, TCP flags, length).
HTTPS, QUIC, SYN, ICMP = ("tcp", 50000, 443, 16, 500), ("udp", 50001, 443, 0, 300), ("tcp", 41000, 80, 2, 60), ("icmp", 0, 0, 0, 100)
UDP_A, UDP_B, NTP = ("udp", 37810, 9999, 0, 100), ("udp", 3283, 2222, 0, 560), ("udp", 123, 40000, 0, 468)


def hits(match, shape):
    """The senders are many, so a match with a source stops no stream."""
    protocol, sport, dport, flags, size = shape
    return (match["protocol"] == protocol and not {"fragment", "src"} & match.keys()
            and all(match[key][0] <= value <= match[key][1] for key, value in (("src_port", sport), ("dst_port", dport), ("length", size)) if key in match)
            and all(bool(flags & FLAGS[name]) == (side == "set") for side, names in match.get("tcp_flags", {}).items() for name in names))


def parsed(filters):
    """An enforcer's filters as `dropper` takes them, the narrowest first."""
    each = [(ipaddress.ip_network(it["target"]), it["target"], [*map(ipaddress.ip_network, it["except"])], it["matches"]) for it in filters]
    return sorted(each, key=lambda it: -it[0].prefixlen)


def dropper(filters, host, shape):
    """The target of the narrowest filter that drops such a packet, if any does."""
    return next((target for net, target, spared, matches in filters if host in net and not any(host in it for it in spared)
                 and any(hits(it, shape) and not it.get("rate_limit_bps") for it in matches)), None)


def sample(host, shape):
    protocol, sport, dport, flags, size = shape
    source = random.randrange(11 << 24, 126 << 24).to_bytes(4, "big") + bytes(len(host.packed) - 4)
    number = 58 if protocol == "icmp" and host.version == 6 else PROTOCOLS[protocol]
    return source + host.packed + NOW + struct.pack("!BBHHIII", number, flags, sport, dport, 1, size, RATE)


def carpet(subnet):
    return [f"{subnet}.{1 + n * 37 % 250}" for n in range(250)]


class Edge(threading.Thread):
    """What is dropped is posted five times a second. If the edge `hides` its drops, that is not exported."""

    def __init__(self, cluster, hides=False, background="198.18.200.1"):
        super().__init__(daemon=True)
        self.cluster, self.hides, self.filters, self.streams, self.dropped, self.lock = cluster, hides, [], {}, {}, threading.Lock()
        self.traffic, self.passed_at = Traffic(cluster, background), {}
        self.start()

    def play(self, name, hosts, pps, shape):
        """`pps` is for all the hosts together."""
        hosts, step = [*map(ipaddress.ip_address, hosts)], pps / RATE / 100
        self.streams[name] = hosts, pps, shape

        def source(tick):
            out = []
            for host in (hosts[n % len(hosts)] for n in range(int(tick * step), int((tick + 1) * step))):
                if target := dropper(self.filters, host, shape):
                    with self.lock:
                        packets, size = self.dropped.get(target, (0, 0))
                        self.dropped[target] = packets + RATE, size + RATE * shape[4]
                else:
                    self.passed_at[name] = time.time()
                if not (target and self.hides):
                    out.append(sample(host, shape))
            return out

        return self.traffic.play(name, source)

    def end(self, *names):
        for name in names:
            self.traffic.end(name)

    def passing(self, name):
        """The packets a second of a stream that the filters now let through."""
        hosts, pps, shape = self.streams[name]
        return pps * sum(not dropper(self.filters, host, shape) for host in hosts) // len(hosts)

    def shown(self):
        return {target: (matches, *map(str, spared)) for _, target, spared, matches in self.filters}

    def run(self):
        while True:
            if (held := self.cluster.filters()) is not None:
                self.filters = parsed(held.values())
            with self.lock:
                dropped, self.dropped = self.dropped, {}
            if dropped:
                drops = [{"target": target, "packets": packets, "bytes": size} for target, (packets, size) in dropped.items()]
                self.cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops})
            time.sleep(0.2)


def reload(cluster, customers):
    return cluster.must("/reload", {"customers": customers, "based_on": cluster.must("/plans")["version"]})
