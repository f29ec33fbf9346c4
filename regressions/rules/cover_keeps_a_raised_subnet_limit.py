"""Raising a subnet limit must end a false block, whether or not the rules were merged into a cover.

Input: a subnet limit of 300k and a budget of 1. Two neighbouring /24s have 700k each, evenly spread, and share a cover.
That is their real traffic, so a reload raises the subnet limit to 10M. The host limit stays at 200k, and no host has 3k.
Right: every second is then under every limit, so the rule goes 60 to 65 s after the plan (R8, R31). The control has a budget of 10.
"""

import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish, took, wait_for
from stream_rig import HTTPS, Edge, carpet, reload

with Cluster(CUSTOMERS.replace(",1M", ",300k"), settings={"budget": 10 if CONTROL else 1}) as cluster:
    edge = Edge(cluster)
    time.sleep(7)
    for subnet in ("198.18.2", "198.18.3"):
        edge.play(subnet, carpet(subnet), 700_000, HTTPS)
    time.sleep(6)
    print({target: rule["origin"] for target, rule in cluster.rules().items()})
    if edge.passing("198.18.2") or edge.passing("198.18.3"):
        broken("no rule")
    reload(cluster, CUSTOMERS.replace(",1M", ",10M"))
    gone = wait_for(lambda: not edge.filters, 140, 0.5)
    held = [rule["live"]["held"] for rule in cluster.rules().values() if rule["live"]]
finish(gone is not None and gone < 75, f"the filters went {took(gone, 140)} {held}")
