"""A host that gets no traffic at all loses its rule after 60 to 65 s, whatever its neighbours get.

Input: limits of 200k for a host and 1M for a /24, and no fault. A host gets a rule for UDP, and a TCP carpet gets its /24 a rule for TCP. Both
floods end. Three neighbours get 100k of usual TCP each, which the edge drops, posts and does not export. With --pulsed the carpet returns for 2 s
in every 40.
Right: the host's rule ends 60 to 65 s after its flood. In the control the neighbours get nothing.
"""

import sys
import time

from rules_rig import CONTROL, Cluster, Edge, broken, finish, wait_for

HOST, CARPET = "198.18.1.2", [f"198.18.1.{n}" for n in range(10, 50)]
with Cluster() as cluster:
    edge = Edge(cluster)
    time.sleep(7)
    edge.flood("udp", [HOST], samples=8)
    time.sleep(3)
    edge.flood("carpet", CARPET, "tcp", 1)
    time.sleep(4)
    [edge.end(name) for name in ("udp", "carpet")]
    if not CONTROL:
        edge.flood("usual", [f"198.18.1.{n}" for n in (100, 101, 102)], "tcp", 1)
    if len(cluster.rules()) != 2:
        broken("not the expected rules")
    zero = time.time()
    while time.time() < zero + 150 and wait_for(lambda: HOST + "/32" not in cluster.rules(), 38, 0.5) is None:
        if "--pulsed" in sys.argv:
            edge.flood("carpet", CARPET, "tcp", 1)
            time.sleep(2)
            edge.end("carpet")
    took, rule = time.time() - zero, cluster.rules().get(HOST + "/32")
finish(took < 67, f"the host's rule stands after {took:.0f} s: {rule['live']}" if rule else f"the host's rule ended after {took:.0f} s")
