"""Many independent customers in one cluster, each with evenly paced streams, orders and a timeline of what its edge lets through."""

import collections
import ipaddress
import random
import sys
import threading
import time

from load_rig import RATE, Traffic
from stream_rig import hits, sample

sys.setswitchinterval(0.001)
net = ipaddress.ip_network


def text(match):
    return " ".join(str(v) if k == "protocol" else f"{k}={v}" for k, v in match.items() if v is not None).replace("'", "")


def at_random(mean):
    while (mean := mean - random.expovariate(1)) > 0:
        yield random.randrange(1 << 20)


class Stream:
    def __init__(self, hosts, pps, shape):
        self.hosts, self.pps, self.shape = [*map(ipaddress.ip_address, hosts)], pps, shape
        self.ring = [sample(self.hosts[n % len(hosts)], shape) for n in range(len(hosts) * (1 + 700 // len(hosts)))]

    def judge(self, filters):
        """A rate limit of up to 1 Mbit/s is taken for a drop, and a higher one for nothing."""
        live = [(net(t), t, [*map(net, f["except"])]) for t, f in filters.items()
                if any(hits(m, self.shape) and (m.get("rate_limit_bps") or 0) <= 1e6 for m in f["matches"])]
        live.sort(key=lambda it: -it[0].prefixlen)
        self.by = [next((t for n, t, spared in live if h in n and not any(h in s for s in spared)), None) for h in self.hosts]


class Site:
    def __init__(self, number, v6=False, **row):
        self.n, self.v6, self.row = number, v6, {"host_pps": 100_000, "subnet_pps": 300_000, "prefix_pps": 10**9, **row}
        self.prefix = f"2001:db8:{number + 1:x}0::/44" if v6 else f"10.{number}.0.0/20"
        self.streams, self.filters, self.log, self.leaks, self.leak, self.began = {}, {}, [], [], None, 0

    def host(self, subnet, host):
        return str(ipaddress.ip_address(f"2001:db8:{self.n + 1:x}{subnet:x}::{host:x}" if self.v6 else f"10.{self.n}.{subnet}.{host}"))

    def subnet(self, subnet, wider=0):
        return str(net((self.host(subnet, 0), (48 if self.v6 else 24) - wider), strict=False))

    def carpet(self, *subnets):
        return [self.host(subnets[n % len(subnets)], 1 + n * 37 % 250) for n in range(48)]

    def note(self, what):
        self.log.append((time.time(), what))

    def play(self, name, hosts, pps, shape):
        stream = Stream(hosts, pps, shape)
        with self.world.lock:
            stream.judge(self.filters)
            self.streams, self.began = {**self.streams, name: stream}, time.time()
            self.note(f"PLAY {name} {hosts[0]} x{len(hosts)} {pps} {shape}")
            self.weigh("stream")

    def end(self, name):
        with self.world.lock:
            self.streams = {k: v for k, v in self.streams.items() if k != name}
            self.note(f"END {name}")
            self.weigh("stream")

    def order(self, target, **more):
        code, reply = self.world.cluster.api("/rules", {"target": target, **more}, tries=1)
        self.note(f"ORDER {target} {more} -> {code} {'' if code == 200 else reply}")
        return reply if code == 200 else None

    def loads(self, gross=False):
        loads = collections.Counter()
        for s in self.streams.values():
            each = s.pps / len(s.hosts)
            for h, by in zip(s.hosts, s.by):
                if gross or not by:
                    keys = [("host", int(h)), (s.shape[0], int(h)), ("subnet", int(h) >> (80 if self.v6 else 8)), ("prefix", 0), ("customer", 0)]
                    for kind, key in keys + [("syn", int(h))] * (s.shape[3] == 2):
                        for unit, size in (("_pps", 1), ("_bps", 8 * s.shape[4])):
                            if isinstance(limit := self.row.get(kind + unit), int):
                                loads[kind + unit, key] += each * size / limit
        return loads

    def weigh(self, cause):
        (kind, _), load = max(self.loads().items(), key=lambda it: it[1], default=(("", 0), 0))
        if load >= 1.3 and not self.leak:
            self.leak = {"from": time.time(), "cause": cause, "limit": kind, "load": round(load, 2)}
        elif load < 1.3 and self.leak:
            self.leaks.append({**self.leak, "lasted": round(time.time() - self.leak["from"], 2), "since_play": round(time.time() - self.began, 2)})
            self.leak = None

    def see(self, filters):
        shown = lambda fs: {t: "; ".join(map(text, f["matches"])) + (f" except {f['except']}" if f["except"] else "") for t, f in fs.items()}
        old, new = shown(self.filters), shown(filters)
        if old != new:
            with self.world.lock:
                self.filters = filters
                for t in {*old, *new}:
                    if old.get(t) != new.get(t):
                        self.note(f"  edge {t}: {new.get(t, 'GONE')}")
                for s in self.streams.values():
                    s.judge(filters)
                self.weigh("filter")

    def story(self):
        return f"--- site {self.n} {self.row}\n" + "\n".join(f"{at - self.world.zero:7.2f} {what}" for at, what in self.log)


def customers(sites):
    keys = sorted({k for s in sites for k in s.row})
    rows = [["customer", "prefix", *keys], ["bg", "198.18.0.0/16", *[""] * len(keys)]]
    rows += [[getattr(s, "customer", f"c{s.n}"), s.prefix, *(str(s.row.get(k, "")) for k in keys)] for s in sites]
    return "".join(",".join(row) + "\n" for row in rows)


class World:
    """Each router carries an equal part of every stream."""

    def __init__(self, cluster, sites, hides=False, posts=True, routers=1):
        self.cluster, self.sites, self.hides, self.posts, self.lock = cluster, sites, hides, posts, threading.Lock()
        self.dropped, self.zero, self.routers = collections.deque(), time.time(), routers
        for site in sites:
            site.world = self
        self.traffic = [Traffic(cluster, f"198.18.{200 + n}.1", n, n % len(cluster.role("collector"))) for n in range(routers)]
        for n, traffic in enumerate(self.traffic):
            traffic.play("all", lambda tick, n=n: self.source(tick, n))
        for work in (self.watch, self.post):
            threading.Thread(target=work, daemon=True).start()

    def source(self, tick, router):
        out = []
        for site in self.sites:
            for s in site.streams.values():
                step = s.pps / RATE / 100 / self.routers
                paced = range(int(tick * step) + 233 * router, int((tick + 1) * step) + 233 * router)
                for n in at_random(step) if "--random" in sys.argv else paced:
                    if by := s.by[n % len(s.by)]:
                        self.dropped.append((by, s.shape[4]))
                    if not (by and self.hides):
                        out.append(s.ring[n % len(s.ring)])
        return out

    def watch(self):
        owner, last = {}, None
        while True:
            if (held := self.cluster.filters()) is not None and (key := {t: (f["matches"], f["except"]) for t, f in held.items()}) != last:
                last = key
                for t in held.keys() - owner.keys():
                    owner[t] = next((s for s in self.sites if net(t)[0] in net(s.prefix)), None)
                for site in self.sites:
                    site.see({t: f for t, f in held.items() if owner[t] is site})
            time.sleep(0.04)

    def post(self):
        while True:
            packets, size = collections.Counter(), collections.Counter()
            for _ in range(len(self.dropped)):
                target, length = self.dropped.popleft()
                packets[target] += RATE
                size[target] += RATE * length
            if packets and self.posts:
                self.cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": t, "packets": packets[t], "bytes": size[t]} for t in packets]})
            time.sleep(0.2)

    def at(self, second):
        time.sleep(max(0, self.zero + second - time.time()))

    def run(self, plays):
        threads = [threading.Thread(target=play, args=(site,), daemon=True) for site, play in plays]
        [it.start() for it in threads]
        [it.join() for it in threads]
