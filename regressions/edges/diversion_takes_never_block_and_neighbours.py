"""A diversion sends never-block addresses, and a customer who never opted in, to the scrubbing centre.

Input: acme opts in to diversion for 198.18.0.0/25. bolt has the other half of that /24 and does not, and 198.18.0.53 is on
the never-block list. One of acme's hosts gets a rule. With --control the edge has `length_v4 = 32`.

Right: no rule touches a never-block destination (R19), and only a customer that opted in is diverted (E12).
"""

from edges_rig import *

own_network()
more = "flowspec = {}, " + (DIVERT.replace("}", ", length_v4 = 32 }") if CONTROL else DIVERT)
cluster = Cluster("customer,prefix,host_pps,divert\nacme,198.18.0.0/25,200k,yes\nbolt,198.18.0.128/25,200k,\n", [bgp_edge(more=more)],
                  settings={"never_block": '["198.18.0.53/32"]'})
_, router = cluster.gobgp()
with cluster:
    time.sleep(2)
    cluster.add("198.18.0.7", protocols=["udp"])
    routes = need(router.unicast, 10, "the diversion")
taken = [host for host in ("198.18.0.53", "198.18.0.200") if any(ipaddress.ip_address(host) in ipaddress.ip_network(net) for net in routes)]
finish(not taken, f"the router has {routes}, which diverts {taken}")
