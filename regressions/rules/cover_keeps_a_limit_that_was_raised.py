"""Raising a limit must end a false block, whether or not the rules were merged into a cover.

Input: a host limit of 200k and a budget of 1. Two neighbours have 400k each, and share a cover. That is their real traffic,
so a reload raises the host limit to 2M and the subnet's to 10M.
Right: every second is then under every limit, so the rule goes after 60 to 65 s. The control has a budget of 10, and no cover.
"""

import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, Edge, broken, finish, took, wait_for

with Cluster(settings={"budget": 10 if CONTROL else 1}) as cluster:
    edge = Edge(cluster)
    time.sleep(6)
    edge.flood("real", ["198.18.1.2", "198.18.1.3"])
    time.sleep(4)
    print({target: rule["origin"] for target, rule in cluster.rules().items()})
    if not cluster.held():
        broken("no rule")
    cluster.must("/reload", {"customers": CUSTOMERS.replace("200k,1M", "2M,10M"), "based_on": cluster.must("/plans")["version"]})
    gone = wait_for(lambda: not cluster.held(), 100, 0.5)
    held = [rule["live"]["held"] if rule["live"] else rule["state"] for rule in cluster.rules().values()]
finish(gone is not None and gone < 75, f"the filters went {took(gone, 100)} {held}")
