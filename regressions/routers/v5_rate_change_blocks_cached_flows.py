"""When a NetFlow v5 router samples more sparsely, the flows already in its cache are scaled by the new rate and blocked.

Input: a v5 router with an active timeout of 5 s samples 1 in 1,000, and a host gets half of its limit throughout. The rate
becomes 1 in 4,000 just before that host's flow is exported. With --control the router is NetFlow v9, and announces the new
rate in options at the same moment.

Right: "sFlow, NetFlow v5 and rates inside the records need no care" (docs/routers.md, X12). The host is not blocked.
"""

import sys
import time

import rig

CONTROL, HOST = "--control" in sys.argv, "198.18.0.7"
with rig.Cluster(rig.binary()) as cluster:
    router = rig.Templated(9) if CONTROL else rig.V5()
    for tick, elapsed in rig.ticks(24, within=0.2):
        now, rate = time.time(), 1000 if tick < 745 else 4000
        flows = [("198.18.9.1", 1, now, now)]
        if tick and tick % 250 == 0:
            flows.append((HOST, {250: 500, 500: 500, 750: 492, 1000: 125}[tick], now - 5, now))
        if tick == 750:
            changed = int(now)
        if not CONTROL:
            router.send(cluster, router.datagram([(dst, packets, 500 * packets, *span) for dst, packets, *span in flows], rate))
            continue
        if tick % 50 == 0 or tick == 745:
            router.send(cluster, router.datagram(router.template(), router.rate(rate)))
        router.send(cluster, router.datagram(router.data([router.flow(dst, packets, 500, *span) for dst, packets, *span in flows])))
    blocked, window = cluster.blocked(), cluster.windows([changed - 2], [HOST])[0]
rig.finish(not blocked, f"100,000 packets a second read as {window['rows'][0]['packets']} ({window['status']}); blocked: {blocked}")
