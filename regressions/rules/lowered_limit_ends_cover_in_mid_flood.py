"""A cover must stay while a host inside it is over the limit in force.

Input: a host limit of 400k and a budget of 1, behind an edge that posts its drops and does not export them. Two neighbours
get 1M each, and share a cover. A reload lowers the host limit to 100k. Then one flood ends, and the other falls to 300k.
Right: that is three times the limit, so the cover stays (B19, R31). The control has the limit of 100k from the start.
"""

import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish, wait_for
from stream_rig import UDP_A, Edge, reload

with Cluster(CUSTOMERS.replace("200k,1M", "100k,5M" if CONTROL else "400k,5M"), settings={"budget": 1}) as cluster:
    edge = Edge(cluster, hides=True)
    time.sleep(7)
    edge.play("flood", ["198.18.1.2", "198.18.1.3"], 2_000_000, UDP_A)
    time.sleep(4)
    if not (cover := cluster.rules().get("198.18.1.2/31")):
        broken("no cover")
    reload(cluster, CUSTOMERS.replace("200k,1M,20M", "100k,5M,21M"))
    time.sleep(10)
    fell = edge.play("flood", ["198.18.1.2"], 300_000, UDP_A)
    wait_for(lambda: edge.passed_at["flood"] > fell, 80)
    time.sleep(2)
    ended = [(round(it["ended_at"] / 1000 - fell), it["ended_because"]) for it in cluster.history() if it["id"] == cover["id"]]
finish(not ended, f"the cover's end, in seconds of a flood at three times the limit: {ended}; the flood got through: {edge.passed_at['flood'] > fell}")
