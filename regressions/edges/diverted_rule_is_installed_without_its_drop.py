"""An operator drops NTP to a host, but the FlowSpec edge is full, so the rule is pending. The host is then diverted too.

Right: the rule stays pending, and the edge does not list a drop that no router has. The control orders no diversion."""
from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge(more="flowspec = {}, " + DIVERT)])
cluster.set("budget", 10)
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 30, "the session")
    cluster.add("198.18.9.9", matches=[f"tcp dst-port {2 * n + 1}" for n in range(10)])
    need(lambda: len(router.flows()) == 10, 10, "a full edge")
    cluster.add("198.18.0.7", matches=["udp src-port 123"])
    CONTROL or cluster.add("198.18.0.7", mitigation="divert")
    time.sleep(8)
    rule, listed = cluster.rules()["198.18.0.7/32"], cluster.filters().get("198.18.0.7/32", {}).get("matches")
    verdict = router.verdict("198.18.0.7", sport=123)
    print(cluster.run("status"), cluster.run("explain", "198.18.0.7"))
    finish(verdict == "drop" or (rule["state"] == "pending" and not listed), f"the router lets NTP {verdict}; the rule is {rule['state']}, and the edge lists {listed}")
