"""A cover must end 60 to 65 s after its floods, also if the host limit was lowered meanwhile.

Input: limits of 200k for a host and 2M for a subnet, and a budget of 1. A /24 usually has 500k of QUIC, 2k to each host.
Floods on two hosts get a /23 that holds it. They end, and a reload lowers the host limit to 150k.
Right: everything is far under every limit, so the cover goes (R8, R31). The control has 150k from the start.
"""

import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish, took, wait_for
from stream_rig import QUIC, UDP_A, Edge, carpet, reload

with Cluster(CUSTOMERS.replace("200k,1M", "150k,2M" if CONTROL else "200k,2M"), settings={"budget": 1}) as cluster:
    edge = Edge(cluster)
    edge.play("service", carpet("198.18.2"), 500_000, QUIC)
    time.sleep(8)
    edge.play("floods", ["198.18.2.9", "198.18.3.200"], 1_000_000, UDP_A)
    time.sleep(5)
    if "198.18.2.0/23" not in edge.shown():
        broken("no cover")
    edge.end("floods")
    reload(cluster, CUSTOMERS.replace("200k,1M,20M", "150k,2M,21M"))
    gone = wait_for(lambda: not edge.filters, 140, 0.5)
    held = [rule["live"]["held"] for rule in cluster.rules().values() if rule["live"]]
finish(gone is not None and gone < 75, f"the cover went {took(gone, 140)} {held}")
