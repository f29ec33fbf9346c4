"""A burst is blocked though other traffic behind its sFlow agent has just ended.

Input: a steady sFlow agent sends what it has sampled every 500 ms, with no loss or delay. Three times, one host's innocent
traffic at 0.7 times its limit ends, and a second later another host gets 1.5 times its limit (worth 200) for one second.
Right: all three bursts are blocked.
With --control the innocent traffic ends three seconds sooner.
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL

TURN = 25
with routers_rig.Cluster() as cluster:
    router, samples, due = rig.Sflow(), [], {}
    for tick, elapsed in rig.ticks(33, within=0.08):
        round_, at = divmod(tick - 400, 400)
        traffic = {"198.18.9.1": 20}
        if 0 <= round_ < 3 and at < (100 if CONTROL else 250):
            traffic[f"198.18.1.{round_ + 1}"] = 140
        if 0 <= round_ < 3 and 300 <= at < 350:
            traffic[f"198.18.{round_ + 2}.7"] = 300
        for host, rate in traffic.items():
            whole, due[host] = divmod(due.get(host, 0) + rate / 50, 1)
            samples += [router.plain(host) for _ in range(int(whole))]
        if tick % TURN == TURN - 1:
            for first in range(0, len(samples), 8):
                cluster.send(router, router.datagram(samples[first:first + 8]))
            samples = []
    time.sleep(2)
    blocked = cluster.blocked()
rig.finish(len(blocked) == 3, f"{len(blocked)} of 3 bursts were blocked: {blocked}")
