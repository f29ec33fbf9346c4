"""At a full FlowSpec edge no cover can free routes across a spared address, so the flood that has no room must be reported.

Input: a BGP edge with a budget of 10, so nine routes for ordinary floods. 198.18.0.1 and 198.18.0.6 get floods in five
protocols, at five routes each. 198.18.0.3 is on the never-block list, so their cover takes 15 routes, or six that can drop it.
With --control the never-block address is elsewhere.

Right: no route reaches the never-block address. The first flood is stopped, and the second has the four routes that are left
and is `pending`. With --control both are stopped by a cover.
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
    is_spared = not any(ipaddress.ip_address("198.18.0.3") in route[0][1] for route in router.flows())
is_told = is_spared and passing == hosts[1:] and routes == 9 and rules.get("198.18.0.6/32") == "pending"
finish(not passing if CONTROL else is_told, f"18 s after the second flood began, floods pass to {passing}; the router holds {routes} of 10 routes; rules: {rules}")
