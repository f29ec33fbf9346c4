"""The caution of a steady cache's records costs no short flood its block, and widens no rule.

Input: an IPFIX cache with timeouts of a second is scanned every 0.6 to 1.4 s. Each limit is worth 200 samples a second. Eight hosts of
one /24 get 1.5 times that for a second, one after another, and eight get twice as much for two seconds. Half of each are in single
packets, and half in 60 thin flows.
Right: exactly those hosts are blocked. With --control the cache sends NetFlow v9.
"""

import random

import rig
from routers_rig import CONTROL, Cache, Cluster

dice = random.Random(1)
floods = {f"198.18.3.{nth + 1}": (1200 + 173 * nth, *[(100, 3), (200, 4)][nth % 2], [60, 9999][nth // 2 % 2]) for nth in range(16)}
with Cluster() as cluster:
    cache, due = Cache(cluster, 9 if CONTROL else 10, 1, 1), 0
    for tick, _ in rig.ticks(46, 0.01):
        cache.sample(f"198.18.9.{tick % 200 + 1}", tick)
        for host, (start, ticks, each, flows) in floods.items():
            for packet in range(each if start <= tick < start + ticks else 0):
                cache.sample(host, 2000 + (tick * each + packet) % flows)
        if tick >= due:
            cache.scan()
            due = tick + dice.randrange(60, 140)
    blocked = cluster.blocked()
wrong = set(blocked) ^ {host + "/32" for host in floods}
rig.finish(not wrong, f"{len(blocked)} rules for 16 floods; missed or blocked wrongly: {sorted(wrong)}")
