"""A poller's death is taken for a filter that misses, and the rule is widened over the service for the rest of the flood.

Input: a FlowSpec edge with `exports_discarded`. A host serves UDP 4500, and a flood of 1 Mpps on UDP 9999 gets a narrow match. Two
unnamed pollers each post half of its drops every second. One stops for 25 s. With --named they have names, and the enforcer restarts then.
Right: the routers drop all of the flood throughout, so the service passes. With --control no poller stops.
"""

import random

from connectors_rig import *

HOST, PPS, NAMED = "198.18.0.7", 1_000_000, "--named" in sys.argv
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge(more="flowspec = {}, exports_discarded = true")])
_, router = cluster.gobgp()
to = lambda port, size: record(HOST, size=size, source=random.randrange(1 << 24, 100 << 24), ports=(random.randrange(20000, 30000), port))
with cluster:
    traffic, course = Traffic(cluster, "198.18.200.1"), []
    traffic.play("service", lambda tick: [to(4500, random.randrange(60, 600))] * (tick % 2))
    time.sleep(10)
    start = traffic.play("flood", lambda _: [to(9999, 900) for _ in range(10)])
    need(router.flows, 15, "a route")
    for second in range(45):
        time.sleep(1 - (time.time() - start) % 1)
        for poller in "ab"[:1 if 12 <= second < 37 and not CONTROL else 2]:
            drops = [{"target": HOST, "packets": PPS // 2, "bytes": PPS * 450}]
            cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops} | ({"poller": poller} if NAMED else {}))
        if NAMED and second == 13:
            cluster.stop("enforcer-0")
            cluster.start("enforcer-0")
        matches = cluster.rules()[HOST + "/32"]["matches_text"]
        course += [(second, matches)] * (not course or course[-1][1] != matches)
        second != 11 or matches != "udp" or broken(f"the rule was never narrow: {course}")
finish(matches != "udp", f"with one poller away from second 12 to 37, the rule went {course}" if not CONTROL else f"the rule went {course}")
