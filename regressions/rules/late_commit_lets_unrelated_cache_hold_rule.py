"""A router that never carried a flood must not hold its rule for its timeout, though the rule was committed late.

Input: two routers at one collector. A prompt IPFIX router carries a flood of 4 times the limit for 15 s. Its edge drops the flood, does
not export it, and posts the drops. A NetFlow v9 router with an active timeout of 60 s carries only another host's traffic.
The leader is killed just before the flood, and started again 5 s later.
Right: the rule goes 60 to 65 s after the flood. In the control the leader is not killed.
"""

import time

from cache_rig import Cache
from rules_rig import CONTROL, Cluster, Edge, broken, finish, took, wait_for

with Cluster() as cluster:
    Cache(cluster, 60)
    edge = Edge(cluster, number=1)
    time.sleep(10)
    victims = [] if CONTROL else [cluster.leader()]
    cluster.kill(*victims)
    edge.flood("flood", ["198.18.0.7"], samples=8)
    time.sleep(5)
    for name in victims:
        cluster.start(name)
    time.sleep(10)
    edge.end("flood")
    over = time.time()
    if not cluster.held():
        broken("the flood got no rule")
    time.sleep(50)
    print(cluster.cli("rules"))
    gone = wait_for(lambda: cluster.filters() == {}, 80, 0.3) and time.time() - over
finish(gone is not None and 60 <= gone <= 67, f"the rule went {took(gone, 130)}")
