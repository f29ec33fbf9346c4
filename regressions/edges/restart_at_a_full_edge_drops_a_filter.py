"""Restarting an enforcer whose FlowSpec budget is full takes another customer's installed filter off the routers, for good.

Input: a BGP edge with a budget of 10. Five rules on acme's hosts (UDP) and bolt's one rule (UDP, TCP, GRE, ESP and ICMP)
take all 10 routes. Then bolt's rule stays as it is, and one of acme's is widened to UDP and TCP, which does not fit and
waits. The enforcer is stopped and started again. With --control it is not.

Right: "a rule that does not fit waits, and displaces nothing", and a restarted enforcer keeps its filters (E1). So UDP to
all six hosts is still dropped.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,200k\n", [bgp_edge()], settings={"budget": 10})
_, router = cluster.gobgp()
hosts = [f"198.18.0.{n}" for n in range(1, 6)] + ["198.19.0.1"]
with cluster:
    for host in hosts[:5]:
        cluster.add(host, protocols=["udp"])
    cluster.add(hosts[5], protocols=["udp", "tcp", "gre", "esp", "icmp"])
    need(lambda: len(router.flows()) == 10, 10, "the routes")
    cluster.add(hosts[0], protocols=["udp", "tcp"])
    time.sleep(3)
    if any(router.verdict(host) != "drop" for host in hosts):
        broken("a filter was gone before the restart")
    if not CONTROL:
        cluster.stop("enforcer-0")
        cluster.start("enforcer-0")
        cluster.wait_ready()
    time.sleep(12)
    routes = len(router.flows())
    lost = {host: cluster.rules()[host + "/32"]["state"] for host in hosts if router.verdict(host) != "drop"}
finish(not lost, f"12 s later UDP passes to {lost}; the router holds {routes} of 10 routes")
