"""A rule ends in mid-flood when its unnamed poller dies just before the edge's other drops end.

Input: a FlowSpec edge that hides its drops. Two unnamed pollers on one address each post another host's drops once a second, from their start.
The first dies, and 3 s later the second's flood ends.
Right: the first's rule is held for ten minutes. With --control the pollers have names.
"""

from connectors_rig import *

HOSTS, PPS = ["198.18.0.7", "198.18.1.7"], 500_000
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()])
_, router = cluster.gobgp()
passes = lambda host: not any(ipaddress.ip_address(host) in route[0][1] for route in router.flows())
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    for host in HOSTS:
        start = flood(traffic, host, PPS, lambda host=host: passes(host))
    need(lambda: not any(map(passes, HOSTS)), 15, "routes")
    for second in range(-30, 85):
        time.sleep(1 - (time.time() - start) % 1)
        second != 3 or traffic.end(HOSTS[1])
        for host in HOSTS[second >= 0:]:
            drops = [{"target": host, "packets": PPS, "bytes": PPS * 100}] * (second < 3)
            cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops} | ({"poller": host} if CONTROL else {}))
    ended = [rule["target"] for rule in cluster.api("/rules/history")["rules"]]
finish(HOSTS[0] + "/32" not in ended, f"{HOSTS[0]} is still flooded; rules that ended: {ended}")
