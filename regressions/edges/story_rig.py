"""Packets through a real nftables edge, exported one by one (unsampled IPFIX), with a record of what was sent and what passed."""
import collections
import random

import load_rig
from packets_rig import *

KINDS = {"udp": lambda: (17, high_port(), 7777, 0, 500), "ntp": lambda: (17, 123, high_port(), 0, 468), "dns": lambda: (17, 53, high_port(), 0, 900),
         "syn": lambda: (6, high_port(), 443, 2, 60), "ack": lambda: (6, high_port(), 80, 16, 72), "web": lambda: (6, high_port(), 443, 24, random.randrange(80, 1200)),
         "gre": lambda: (47, 0, 0, 0, 300), "quic": lambda: (17, high_port(), 443, 0, random.randrange(80, 1200))}

class Stage(threading.Thread):
    """`streams` are (host or list of hosts, kind, pps, from, until[, source]). `exports_drops` says on which side of the filter the router samples."""
    def __init__(self, cluster, line, exports_drops=True):
        super().__init__(daemon=True)
        self.router, self.line, self.exports_drops = load_rig.Router(cluster), line, exports_drops
        self.streams, self.t0, self.worst = [("198.19.0.1", "web", 100, 0, 1e9)], time.time(), 0
        self.sent, self.passed = (collections.defaultdict(collections.Counter) for _ in "12")
        self.start()
    def now(self): return time.time() - self.t0
    def until(self, at): time.sleep(max(0, at - self.now()))
    def run(self):
        due = 0
        for tick in range(10**9):
            self.worst = max(self.worst, self.now() - due)
            due = max(due + .02, self.now() - .04); self.until(due); records = []
            for to, kind, pps, start, end, *source in list(self.streams):
                for n in range(tick * pps // 50, (tick + 1) * pps // 50) if start <= due < end else ():
                    host = to if isinstance(to, str) else to[n % len(to)]
                    protocol, sport, dport, flags, size = KINDS[kind](); src = source[0] if source else stranger(":" in host)
                    room = size - (40 if ":" in host else 20)
                    came = self.line.send([ip(src, host, protocol, tcp(sport, dport, flags, room) if protocol == 6 else udp(sport, dport, room), FLOOD)])[FLOOD]
                    key, second = (to if isinstance(to, str) else to[0], kind), int(time.time())
                    self.sent[key][second] += 1; self.passed[key][second] += came
                    if came or self.exports_drops:
                        records.append(rig.packed(src) + rig.packed(host) + load_rig.NOW + struct.pack("!BBHHIII", protocol, flags, sport, dport, 1, size, 1))
            self.router.send(records)
    def curve(self, key, which="passed"):
        return [getattr(self, which)[key][s] for s in range(min(self.sent[key]), max(self.sent[key]) + 1)]

rig.packed = lambda a: socket.inet_pton(socket.AF_INET6 if ":" in a else socket.AF_INET, a)


def stage_cluster(columns="", cells="", hooks=""):
    """acme has 198.18.0.0/24, with 100 packets a second for a host."""
    own_network()
    blank = "," * columns.count(",")
    return Line(), Cluster(f"customer,prefix,host_pps{columns}\nacme,198.18.0.0/24,100{cells}\nback,198.19.0.0/24,100k{blank}\n", [NFTABLES], hooks)


def records(cluster):
    """(origin, least volume in packets, seconds of flood, dropped packets) of each record."""
    count = lambda it: it and it["packets"]
    return [(it["origin"], count(it["totals"]["volume"]), it["totals"]["flood_seconds"], count(it["totals"]["dropped"])) for it in cluster.api("/attacks")["attacks"]]


def blackhole_cluster(edge="flowspec = {}, ", more=()):
    """The limits are in the manual's order: host, subnet, blackhole size, prefix. The routers export what they drop."""
    own_network()
    cluster = Cluster("customer,prefix,host_pps,subnet_pps,blackhole_pps,prefix_pps\nacme,198.18.0.0/16,100,300,500,2000\nback,198.19.0.0/24,100k,,,\n",
                      [bgp_edge(more=edge + "exports_discarded = true, " + BLACKHOLE), *more])
    return Line(), cluster, cluster.gobgp()[1]
