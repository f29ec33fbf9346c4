"""An order on a subnet's rule that has become a cover ends its matches while a host inside is still flooded.

Input: limits of 100k for a host and 600k for a subnet, and a budget of 2, behind an edge that posts its drops and does not export them.
A host gets 400k for good, and its /24 a short carpet, so each has a rule. A flood elsewhere needs a place, so the /24's rule becomes
the host's cover. An operator then adds a match for TCP port 23 to it.
Right: the host's flood stays stopped (B19, R31).
With --control there is no order.
"""

import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish, wait_for
from stream_rig import UDP_A, UDP_B, Edge, carpet

SUBNET = "198.18.2.0/24"

with Cluster(CUSTOMERS.replace("200k,1M", "100k,600k"), settings={"budget": 2}) as cluster:
    edge = Edge(cluster, hides=True)
    time.sleep(7)
    for stream in (("host", ["198.18.2.77"], 400_000, UDP_A), ("carpet", carpet("198.18.2"), 1_500_000, UDP_B), ("other", ["198.18.130.9"], 400_000, UDP_A)):
        edge.play(*stream)
        time.sleep(5)
    edge.end("carpet")
    if cluster.rules().get(SUBNET, {}).get("origin") != "cover":
        broken(f"no cover: {edge.shown()}")
    if not CONTROL:
        cluster.must("/rules", {"target": SUBNET, "matches": ["tcp dst-port 23"]})
    since = time.time()
    has_passed = wait_for(lambda: edge.passed_at["host"] > since, 80)
    took = time.time() - since
    time.sleep(3)
    shown = edge.shown()
finish(not has_passed, f"a flood at four times its limit {'got through after' if has_passed else 'stayed stopped for'} {took:.0f} s; the edge then had {shown}")
