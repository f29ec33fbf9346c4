"""Behind a flow cache, seconds whose records are not yet due must not count as quiet after a short first burst.

Input: a NetFlow v9 router with an active timeout of 60 s, which exports what the edge discards. A burst of 2 s at 4 times the limit
gets a rule. 30 s later the flood comes back through the same router, and stays. There is no fault.
Right: the filter stays. In the control the first burst lasts 12 s.
"""

import time

from cache_rig import Cache, watch
from rules_rig import CONTROL, Cluster, broken, finish, wait_for

with Cluster() as cluster:
    cache = Cache(cluster, 60)
    time.sleep(10)
    cache.flood("198.18.0.7")
    time.sleep(12 if CONTROL else 2)
    over = cache.flood()
    if wait_for(cluster.filters, 10) is None:
        broken("the burst got no rule")
    time.sleep(over + 30 - time.time())
    back = cache.flood("198.18.0.7")
    gone, gap = watch(cluster, back + 75, back)
    print("ended:", [(rule["target"], rule["ended_because"]) for rule in cluster.history()])
finish(gone is None, "the filter stayed" if gone is None else f"the rule ended {gone:.0f} s after the flood came back, which passed for {gap:.0f} s")
