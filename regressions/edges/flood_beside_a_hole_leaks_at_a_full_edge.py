"""At a full FlowSpec edge a flood passes for good, because the cover that would free routes has to spare one address.

Input: a BGP edge with a budget of 10, so nine routes for ordinary floods. 198.18.0.1 and 198.18.0.6 get floods in five
protocols, at five routes each. 198.18.0.3 is on the never-block list, so their cover takes six routes.
With --control the never-block address is elsewhere.

Right: when the budget is short, neighbouring rules of one row are replaced by the narrowest prefix that covers them
(INTERFACE.md, R23). Both floods are stopped.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,unlimited\n", [bgp_edge(more="flowspec = {}, exports_discarded = true")],
                  settings={"budget": 10, "never_block": '["198.18.5.3/32"]' if CONTROL else '["198.18.0.3/32"]'})
_, router = cluster.gobgp()
hosts = ["198.18.0.1", "198.18.0.6"]
with cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(6)
    for host in hosts:
        traffic.play(host, [load_rig.record(host, protocol, samples=3) for protocol in load_rig.PROTOCOLS])
        time.sleep(3)
    time.sleep(15)
    passing = [host for host in hosts if any(router.verdict(host, number) != "drop" for number in load_rig.PROTOCOLS.values())]
    rules, routes = {target: rule["state"] for target, rule in cluster.rules().items()}, len(router.flows())
finish(not passing, f"18 s after the second flood began, floods pass to {passing}; the router holds {routes} of 10 routes; rules: {rules}")
