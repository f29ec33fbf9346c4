"""A cover must stay while any host inside it could be over its own limit.

Input: limits of 100k for a host and 600k for a subnet, and a budget of 1, behind an edge that posts its drops and does not export
them. Carpets on two neighbouring /24s share a cover. The attacker then turns to one address in them, with 400k.
Right: the cover stays (R31, B19). In the control the cover was made for two hosts.
"""

import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish, wait_for
from stream_rig import UDP_A, Edge, carpet

with Cluster(CUSTOMERS.replace("200k,1M", "100k,600k"), settings={"budget": 1}) as cluster:
    edge = Edge(cluster, hides=True)
    time.sleep(7)
    for subnet in ("198.18.2", "198.18.3"):
        edge.play(subnet, *(([subnet + ".9"], 400_000) if CONTROL else (carpet(subnet), 1_500_000)), UDP_A)
    time.sleep(6)
    if not (cover := cluster.rules().get("198.18.2.0/23")):
        broken("no cover")
    turned = edge.play("host", ["198.18.2.77"], 400_000, UDP_A)
    edge.end("198.18.2", "198.18.3")
    wait_for(lambda: "host" in edge.passed_at, 80)
    time.sleep(2)
    ended = [(round(it["ended_at"] / 1000 - turned), it["ended_because"]) for it in cluster.history() if it["id"] == cover["id"]]
finish(not ended, f"the cover's end, in seconds of a flood at four times the limit: {ended}; the flood got through: {'host' in edge.passed_at}")
