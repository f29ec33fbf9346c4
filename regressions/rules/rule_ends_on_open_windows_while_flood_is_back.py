"""A rule must not count as quiet the seconds for which its flood's only router has yet to report.

Input: a router with a 60 s active timeout, which it announces. A flood at 4 times the limit lasts 12 s, stops for 30 s and then
stays. No fault. Right: there are never 60 quiet seconds in a row, so the filter stays. In the control the flood has no break.
"""

import time

from cache_rig import Cache, watch
from rules_rig import CONTROL, Cluster, finish, wait_for

with Cluster() as cluster:
    cache = Cache(cluster, 60)
    time.sleep(8)
    began = cache.flood("198.18.1.2")
    time.sleep(12)
    cache.flood(*["198.18.1.2"] * CONTROL)
    time.sleep(30)
    cache.flood("198.18.1.2")
    wait_for(cluster.held, 25)
    gone, open_for = watch(cluster, began + (135 if CONTROL else 110), began)
    print([(rule["target"], rule["ended_because"]) for rule in cluster.history()])
finish(gone is None, "the filter stayed" if gone is None else
       f"the rule ended on quiet {gone - 42:.0f} s after its flood had come back, and the flood then passed for {open_for:.0f} s")
