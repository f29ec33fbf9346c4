"""A flood that has no rule must have an alert for as long as it lasts. (3 min)

Input: blocking is paused. A lasting flood at 4 times the limit comes through a router with a 90 s active timeout.
Right: from its first record on it has one alert. The control's timeout is 30 s.
"""

import time

from cache_rig import Cache
from rules_rig import CONTROL, Cluster, broken, finish, wait_for

with Cluster() as cluster:
    cache = Cache(cluster, 30 if CONTROL else 90)
    cluster.must("/pause", {"paused": True}, "PUT")
    time.sleep(8)
    cache.flood("198.18.1.2")
    if wait_for(cluster.alerts, 100, 0.2) is None:
        broken("no alert")
    gone = wait_for(lambda: not cluster.alerts(), 95, 0.2)
    back = wait_for(cluster.alerts, 40, 0.2)
    ends = [rule["ended_because"] for rule in cluster.history()]
finish(gone is None, "the alert stayed" if gone is None else f"the alert ended after {gone:.0f} s {ends}, and the flood had neither rule nor alert for {back:.0f} s")
