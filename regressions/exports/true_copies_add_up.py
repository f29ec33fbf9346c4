"""Undeclared true copies: IPFIX from one address to collector-0, and the very same samples as sFlow from another to collector-1.
From 20 s on each pair's host gets an even 0.75 of its limit from random senders. Before that it gets 0.25.
  plain: the copy begins at 20 s.
  scan:  the same, but once, at 8 s, 40 senders in a row passed the router and, 1.3 s later, an unrelated IPFIX router.
  moved: the copy runs from the start, that scan passes, and at 24 s the copy is pointed at collector-0.
  slow:  the copy runs from the start on a path that is 1.3 s slower.
  turns: the same, but until 20 s the senders are 30 that take turns.
  cache: no delay on the path, but the IPFIX side is a cache with an idle timeout of 1.5 s. Until 20 s flows have two samples.
Right: nothing is blocked. With --control there is no scan, no turns, and flows have one sample."""
import collections
import random
import time

import rig
from routers_rig import CONTROL, Cluster, summary

kinds = ["plain", "scan", "moved", "slow", "turns", "cache"]
anyone = lambda: ".".join(str(random.randrange(11, 99)) for _ in range(4))
with Cluster(collectors=2) as cluster:
    R = [(rig.Templated(10, f"127.0.{n}.2"), rig.Sflow(f"127.0.{n}.3", uptime_ms=5_000_000 * (n + 1)), rig.Templated(10, f"127.0.{n}.4")) for n in range(6)]
    lists, later, began = [[anyone() for _ in range(40)] for _ in kinds], collections.defaultdict(list), time.time()
    for tick, t in rig.ticks(42, 0.04):
        for n, (kind, (a, b, c)) in enumerate(zip(kinds, R)):
            host, b.agent, scans = f"198.18.{n}.7", f"192.0.2.{n+1}", kind in ("scan", "moved")
            if tick % 25 == 0:
                for r in (a, c)[:1 + scans]: cluster.send(r, r.datagram(r.template(), r.rate(1000)))
            listed = lambda at: scans and not CONTROL and 0 <= tick - at < 20 and lists[n][2 * (tick - at):][:2]
            senders = listed(200) or [anyone() for _ in range(2 if t < 20 else 6)]
            if kind == "turns" and t < 20 and not CONTROL: senders = lists[n][2 * (tick % 15):][:2]
            if kind == "cache" and t < 20 and not CONTROL: senders = senders[:1] * 2
            later[tick + 38 * (kind == "cache"), a] = [a.flow(host, k, 518, more={8: s}) for s, k in collections.Counter(senders).items()]
            if flows := later.pop((tick, a), None): cluster.send(a, a.datagram(a.data(flows)))
            if scans: cluster.send(c, c.datagram(c.data([c.flow(host if listed(232) else f"198.18.{n}.8", 1, 518, more={8: s}) for s in listed(232) or [anyone(), anyone()]])))
            if t >= 20 or kind not in ("plain", "scan"): later[tick + 33 * (kind in ("slow", "turns")), b] = senders
            if due := later.pop((tick, b), None):
                cluster.send(b, b.datagram([b.plain(host, src=s) for s in due]), 0 if kind == "moved" and t >= 24 else 1)
    blocked = cluster.blocked()
    for n, kind in enumerate(kinds): print(kind, "of 150000:", summary(cluster.counts(range(int(began) + 31, int(began) + 38), f"198.18.{n}.7")))
rig.finish(not blocked, f"blocked at 0.75 of the limit: {[kinds[int(b.split('.')[2])] for b in blocked]}")
