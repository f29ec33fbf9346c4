"""One-second bursts at 1.5 times a limit are blocked behind faultless IPFIX caches whose scans are uneven.

Input: eight IPFIX caches with perfect clocks are each scanned every 0.8 to 1.2 s, with timeouts of 5 and 1 s. Each limit is worth 400
samples a second. Behind each, twelve hosts get an even 600 samples in one second, one after another. Those are single packets, or
flows of six packets, or half of each. There is no fault. ACTIVE, IDLE, SCAN, JITTER and SEED change the input.
Right: all are blocked. With --control the caches send NetFlow v9.
"""

import os
import random

import rig
from routers_rig import CONTROL, Cache, Cluster, clock_counters

USUAL = {"ACTIVE": 5, "IDLE": 1, "SCAN": 100, "JITTER": 20, "SEED": 0}
ACTIVE, IDLE, SCAN, JITTER, SEED = (int(os.environ.get(*it)) for it in USUAL.items())
KINDS = {"single packets": 0, "thin flows": 6, "both": 3}
floods = [{f"198.18.{12 * n + nth + 20}.1": (1200 + 117 * nth, list(KINDS)[nth % 3]) for nth in range(12)} for n in range(8)]
with Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,400k\n") as cluster:
    caches = [Cache(cluster, 9 if CONTROL else 10, ACTIVE, IDLE, f"127.0.1.{n + 1}") for n in range(8)]
    dice, due = random.Random(SEED), [12 * n for n in range(8)]
    for tick, _ in rig.ticks(32 + IDLE, 0.01, within=0.08):
        for n, cache in enumerate(caches):
            cache.sample(f"198.18.{n}.{tick % 200 + 1}", tick)
            cache.sample(f"198.18.{n + 8}.1", tick % min(50, 1 + tick // 10))
            for host, (start, kind) in floods[n].items():
                thin = KINDS[kind]
                for packet in range(6 if start <= tick < start + 100 else 0):
                    cache.sample(host, 2000 + (tick * thin + packet) % (thin * 100 // 6) if packet < thin else 5000 + tick * 6 + packet)
            if tick >= due[n]:
                due[n] = tick + dice.randrange(SCAN - JITTER, SCAN + JITTER + 1)
                cache.scan()
    blocked = cluster.blocked()
    print(clock_counters(cluster))
print(*("".join("." if host + "/32" in blocked else kind[0] for host, (_, kind) in some.items()) for some in floods))
missed = {kind: sum(its == kind and host + "/32" not in blocked for some in floods for host, (_, its) in some.items()) for kind in KINDS}
rig.finish(not any(missed.values()), f"missed, of 32 each: {missed}")
