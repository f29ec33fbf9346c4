"""A former GoBGP, which is still the only edge that blocks, gives its last tenth to nobody.

Input: budget = 10 and nine operators' rules. `edge.api` is changed to a second GoBGP whose session is not up yet, with a reload
and a restart. An operator then adds a tenth rule. With --control the edge is not moved.

Right: "the former edge follows each rule until the new one carries it", and the last tenth is "for large floods and
operators' rules" (docs/edges.md).
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()], settings={"budget": 10})
_, router = cluster.gobgp()
cluster.others.append(Gobgp(cluster.root, 1, FAMILIES))
with cluster:
    for host in range(9):
        cluster.add(f"198.18.1.{host}")
    need(lambda: len(router.flows()) == 9, 20, "the routes")
    time.sleep(2)
    if not CONTROL:
        cluster.set_edge(0, bgp_edge(50052))
        cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(3)
    cluster.add("198.18.0.7")
    time.sleep(12)
    verdict, routes = router.verdict("198.18.0.7"), len(router.flows())
finish(verdict == "drop", f"12 s later the new rule's verdict is {verdict}, and the router has {routes} of 10 routes")
