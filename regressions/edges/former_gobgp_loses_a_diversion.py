"""While an enforcer moves to a GoBGP that carries nothing yet, the former one loses its diversions.

Input: a BGP edge with `divert`, and a diverted rule on one host, so the router has the /24 with the scrubber's next hop.
`edge.api` is changed to a second GoBGP whose session is not up yet, with a reload and a restart of the enforcer.
With --control the edge has `length_v4 = 32`.

Right: "the former edge keeps each filter until the new one carries it" (docs/edges.md, E18). The diversion stays.
"""

from edges_rig import *

own_network()
more = "flowspec = {}, " + (DIVERT.replace("}", ", length_v4 = 32 }") if CONTROL else DIVERT)
cluster = Cluster("customer,prefix,host_pps,divert\nacme,198.18.0.0/16,200k,yes\n", [bgp_edge(more=more)])
_, router = cluster.gobgp()
cluster.others.append(Gobgp(cluster.root, 1, FAMILIES))
with cluster:
    time.sleep(2)
    cluster.add("198.18.0.7", protocols=["udp"])
    before = need(router.unicast, 10, "the diversion")
    time.sleep(2)
    cluster.set_edge(0, bgp_edge(50052, more))
    cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(8)
    after, step = router.unicast(), cluster.rules()["198.18.0.7/32"]["mitigation"]
finish(after == before, f"the router had {before} and has {after}; the rule's step is {step}, and the new edge has no session")
