"""One replica's short loss of a collector must not end a rule in mid-flood. (3 min)

Input: a lasting flood at 4 times the limit, through a router with a 90 s active timeout. 65 s after its first record, one
replica of three is cut off from the collector for 8 s. No record is lost.
Right: the filter stays. The control has no fault.
"""

import time

from cache_rig import Cache, watch
from history_rig import Cluster, finish, is_control, private_network, sleep_until

private_network()
with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,200k,1M,20M\n") as cluster:
    cache = Cache(cluster, 90)
    time.sleep(8)
    began = cache.flood("198.18.1.2")
    sleep_until(began + 155)
    if not is_control():
        cluster.cut(["aggregator-0-2"], ["collector-0"])
    sleep_until(began + 163)
    cluster.heal()
    gone, open_for = watch(cluster, began + 185, began)
    print([(rule["target"], rule["ended_because"]) for rule in cluster.get("/rules/history")["rules"]])
finish(gone is None, "the filter stayed" if gone is None else f"the rule ended {gone:.0f} s into a lasting flood, which then passed for {open_for:.0f} s")
