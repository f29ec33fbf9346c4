"""At a full FlowSpec edge, the route that spares a never-block address is withdrawn before its successor is sent.

Input: budget = 10, `never_block` 198.18.0.52, and operators' rules that take ten routes, one of them on that /24. A reload
adds the neighbour .53, so its routes change. The router is asked after each update. With --control a route is free.

Right: no rule touches a never-block destination (R19), so the router lets .52 pass at every moment.
"""

from itertools import pairwise

from edges_rig import *

own_network()
dropped, update = [], Router.update
Router.update = lambda self, body: (update(self, body), dropped.append((time.time(), self.verdict("198.18.0.52") != "pass")))
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()],
                  settings={"budget": 10, "never_block": '["198.18.0.52/32"]'})
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the session")
    cluster.add("198.18.0.0/24")
    need(cluster.filters, 10, "the first rule")
    time.sleep(1)
    for host in range(10 - len(router.flows()) - CONTROL):
        cluster.add(f"198.18.1.{host}")
    need(lambda: len(router.flows()) == 10 - CONTROL, 10, "the routes")
    dropped.clear()
    cluster.set("never_block", '["198.18.0.52/32", "198.18.0.53/32"]')
    cluster.run("reload")
    need(lambda: router.verdict("198.18.0.53") == "pass", 10, "the reload")
    time.sleep(2)
spans = [f"{1000 * (until - at):.1f} ms" for (at, is_dropped), (until, _) in pairwise(dropped) if is_dropped]
finish(not spans, f"times for which the router dropped the never-block address: {spans}")
