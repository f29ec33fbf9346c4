"""A /24 whose owners have all opted in is not diverted as a /24, if a wider row around it has not.

Input: the carrier's own /16 has no `divert`. One /24 of it is wholly acme's and bolt's, a /25 each, and both have `divert = yes`.
One of acme's hosts gets a rule. With --control the /16 has `divert = yes` too.

Right: `divert` announces the /24 around the target (E16), unless that holds a never-block address or a row that has not
opted in. The Internet does not take a longer route.
"""

from edges_rig import *

own_network()
rows = f"carrier,198.18.0.0/16,200k,{'yes' * CONTROL}\nacme,198.18.0.0/25,200k,yes\nbolt,198.18.0.128/25,200k,yes\n"
cluster = Cluster("customer,prefix,host_pps,divert\n" + rows, [bgp_edge(more="flowspec = {}, " + DIVERT)])
_, router = cluster.gobgp()
with cluster:
    time.sleep(2)
    cluster.add("198.18.0.7", protocols=["udp"])
    routes = need(router.unicast, 20, "the diversion")
finish("198.18.0.0/24" in routes, f"the router has {routes}")
