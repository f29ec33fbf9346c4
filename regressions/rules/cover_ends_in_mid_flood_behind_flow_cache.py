"""A cover must not end while its floods go on, in records that its windows are still waiting for. (4 min)

Input: a budget of 1. Two neighbours have lasting floods at 4 times their limit, through a router with a 70 s active timeout,
which it announces. No fault. Right: the filter stays. The control has a budget of 10, so each host has its own rule.
"""

import time

from cache_rig import Cache, watch
from rules_rig import CONTROL, Cluster, finish

with Cluster(settings={"budget": 10 if CONTROL else 1}) as cluster:
    cache = Cache(cluster, 70)
    time.sleep(8)
    began = cache.flood("198.18.1.2", "198.18.1.3")
    time.sleep(75)
    gone, open_for = watch(cluster, began + 220, began)
    print([(rule["target"], rule["ended_because"]) for rule in cluster.history()])
finish(gone is None, "the filters stayed" if gone is None else f"the cover ended {gone:.0f} s into lasting floods, which then passed for {open_for:.0f} s")
