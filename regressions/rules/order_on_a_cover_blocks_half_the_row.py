"""An operator's order on a cover needs no place in the budget, so it must cause no further cover.

Input: a budget of 4. Three far-apart hosts of a /16 have floods and rules, and four neighbours share a /30. An operator adds
`tcp dst-port 23` to that /30 for ten seconds. The traffic does not change, and stays in the export.
Right: the same four targets stay filtered, and an innocent host's QUIC passes (R23, B27). The control gives the order to a host's rule.
"""

import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish
from stream_rig import QUIC, UDP_A, Edge

with Cluster(CUSTOMERS.replace("200k,1M", "100k,2M"), settings={"budget": 4}) as cluster:
    edge = Edge(cluster)
    edge.play("service", ["198.18.55.5"], 20_000, QUIC)
    time.sleep(8)
    edge.play("apart", ["198.18.10.1", "198.18.100.1", "198.18.150.1"], 900_000, UDP_A)
    time.sleep(3)
    edge.play("neighbours", [f"198.18.0.{n}" for n in range(8, 12)], 1_200_000, UDP_A)
    time.sleep(5)
    before = sorted(edge.shown())
    if "198.18.0.8/30" not in before or not edge.passing("service"):
        broken(f"the rules are {before}")
    cluster.cli("rules", "add", "198.18.10.1" if CONTROL else "198.18.0.8/30", "--match", "tcp dst-port 23", "--for", "10s")
    time.sleep(25)
    after, passing = sorted(edge.shown()), edge.passing("service")
finish(after == before, f"before the order {before}, and 15 s after its end {after}; the innocent host gets {passing} of 20000 packets a second")
