"""An admin's community is on no route if its target is blocked whole, though the rule is `installed` and lists it.

Input: a host is blocked by hand at a BGP edge. An admin then orders `udp src-port 123` on it with the community 64500:100, to have
a neighbour drop that too.
Right: some route carries the community, or else the order is refused or stays `pending`.
With --control the first block is for all UDP.
"""

from links_rig import *

HOST = "198.18.0.7"
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", [bgp_edge()])
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the BGP session")
    cluster.run("rules", "add", HOST, *["--match", "udp"] * CONTROL)
    need(router.flows, 15, "the first route")
    said = cluster.run("rules", "add", HOST, "--match", "udp src-port 123", "--community", "64500:100")
    time.sleep(4)
    rule, routes = cluster.rules()[HOST + "/32"], sent_routes()
    listed = [it for order in rule["orders"] for it in order.get("communities", [])]
    print(said, routes, cluster.run("status"), sep="\n")
    finish(not listed or rule["state"] != "installed" or any("64500:100" in it for it in routes.values()),
           f"the rule is {rule['state']} and its order lists {listed}; its routes carry {list(routes.values())}")
