"""Moving from a blackhole-only edge to a FlowSpec edge that has no session yet withdraws every blackhole.

Input: an edge with `blackhole` and no `flowspec` blackholes 198.18.0.7. The enforcer is moved, by a reload and a restart, to a
second GoBGP with `flowspec` alone, whose session is not up yet. With --control the new edge has `blackhole` too.

Right: "the former edge follows each rule until the new one carries it" (docs/edges.md, E18), so the host stays blocked.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,blackhole\nacme,198.18.0.0/16,200k,yes\n", [bgp_edge(more=BLACKHOLE)])
_, router = cluster.gobgp()
cluster.others.append(Gobgp(cluster.root, 1, FAMILIES))
with cluster:
    time.sleep(2)
    cluster.add("198.18.0.7")
    need(router.unicast, 20, "the blackhole")
    time.sleep(2)
    cluster.set_edge(0, bgp_edge(50052, "flowspec = {}" + (", " + BLACKHOLE) * CONTROL))
    cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(12)
    routes, rule = len(router.routes), cluster.rules()["198.18.0.7/32"]
finish(routes > 0, f"12 s later the only router has {routes} routes, and the rule is a {rule['state']} {rule['mitigation']}")
