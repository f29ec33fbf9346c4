"""Steady floods are sampled at random, 1 in 10,000, and filtered. 100 are at 0.75 times a `blackhole_pps` that is worth 20, and 100 at 0.9
times one that is worth 150. By the same figures, a limit is crossed by chance less than once a year.

Right: no host is blackholed in 50 s. In the control the samples are evenly paced.
"""

import random
import sys
import time

import load_rig
from load_rig import Cluster, Traffic, record
from rig import broken, finish

load_rig.RATE = 10_000
GROUPS = [(1, 15), (2, 135)]

with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps,blackhole_pps\na,10.1.0.0/16,50k,unlimited,unlimited,200k\nb,10.2.0.0/16,300k,unlimited,unlimited,1500k\n") as cluster:
    traffic = Traffic(cluster, "10.99.0.1")
    time.sleep(8)
    floods = [[record(f"10.{row}.{n}.1"), rate, random.random() / rate] for row, rate in GROUPS for n in range(100)]
    gap = (lambda rate: 1 / rate) if "--control" in sys.argv else random.expovariate
    played, burst = [], int(time.time()) + 12.25

    def samples(tick):
        played.append(tick)
        due, is_burst = [], "--burst" in sys.argv and burst < time.time() < burst + 0.5
        for flood in floods:
            while flood[2] < len(played) / 100:
                due.append(flood[0])
                flood[2] += gap(750 if is_burst and flood[1] == 135 else flood[1])
        return due

    traffic.play("floods", samples)
    blackholed = set()
    for _ in range(50):
        time.sleep(1)
        blackholed |= {target for target, it in (cluster.filters() or {}).items() if it["mitigation"] == "blackhole"}
    print(len(blackholed), "are blackholed")
    if traffic.worst_lag > 0.09:
        broken(f"the router was {traffic.worst_lag:.2f} s late")
    counts = [sum(it.startswith(f"10.{row}.") for it in blackholed) for row, _ in GROUPS]
    finish(not blackholed, f"in 50 s, {counts[0]} of 100 hosts at 0.75 times the size and {counts[1]} of 100 at 0.9 times are blackholed")
