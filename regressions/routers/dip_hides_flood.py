"""A flood is blocked though other traffic behind its sFlow agent has just ended.

Input: a steady sFlow agent sends what it has sampled once a second, with no loss or delay. Three times, one host's innocent
traffic at 0.7 times its limit ends, and 1.46 s later another host gets 2.02 times its limit (worth 200) for 2.02 s.
Right: all three floods are blocked.
With --control the innocent traffic goes on.
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL

with routers_rig.Cluster() as cluster:
    router, samples, due = rig.Sflow(), [], {}
    for tick, _ in rig.ticks(35, within=0.09):
        nth, at = divmod(tick - 400, 450)
        traffic = {"198.18.9.1": 20}
        if tick >= 150 and (CONTROL or nth < 0 or at < 200):
            traffic["198.18.1.1"] = 140
        if nth >= 0 and 273 <= at < 374:
            traffic[f"198.18.{nth + 2}.7"] = 404
        for host, rate in traffic.items():
            whole, due[host] = divmod(due.get(host, 0) + rate / 50, 1)
            samples += [router.plain(host) for _ in range(int(whole))]
        if tick % 50 == 49:
            for first in range(0, len(samples), 8):
                cluster.send(router, router.datagram(samples[first:first + 8]))
            samples = []
    time.sleep(3)
    blocked = cluster.blocked()
rig.finish(blocked == [f"198.18.{nth}.7/32" for nth in (2, 3, 4)], f"{len(blocked)} of 3 floods were blocked: {blocked}")
