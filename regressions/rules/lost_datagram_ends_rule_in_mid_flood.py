"""A lost datagram must be allowed for by what it could have carried of the flood. (3.5 min)

Input: a lasting flood at 4 times the limit, in one flow, through a router with a 60 s active timeout. The datagram with its
second record is lost, which the next one's sequence number shows.
Right: the filter stays, since that router carries all of the flood. In the control nothing is lost.
"""

import time

from cache_rig import Cache, watch
from rules_rig import CONTROL, Cluster, finish

with Cluster() as cluster:
    cache = Cache(cluster, 60)
    time.sleep(8)
    began = cache.flood("198.18.1.2")
    if not CONTROL:
        cache.loses = (began + 110, began + 130)
    time.sleep(65)
    gone, open_for = watch(cluster, began + 185, began)
    window = cluster.must(f"/windows/{int(began) + 100}?by=host")
    print(window["status"], window["missing"], [(rule["target"], rule["ended_because"]) for rule in cluster.history()])
finish(gone is None, "the filter stayed" if gone is None else f"the rule ended {gone:.0f} s into a lasting flood, which then passed for {open_for:.0f} s")
