"""Rebooting an edge's machine while its FlowSpec budget is full gives another customer's installed filter's place away.

Input: as in restart_at_a_full_edge_drops_a_filter.py, but GoBGP, which runs on the same machine, restarts with the enforcer.
With --control only GoBGP restarts.

Right: "a rule that does not fit waits, and displaces nothing", and a restarted enforcer keeps its filters (E1).
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,200k\n", [bgp_edge()], settings={"budget": 10})
daemon, router = cluster.gobgp()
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
    daemon.stop()
    daemon.start()
    if not CONTROL:
        cluster.start("enforcer-0")
    time.sleep(1)
    need(lambda: router.is_up, 30, "the session")
    cluster.wait_ready()
    time.sleep(10)
    routes = len(router.flows())
    lost = {host: cluster.rules()[host + "/32"]["state"] for host in hosts if router.verdict(host) != "drop"}
finish(not lost, f"10 s later UDP passes to {lost}; the router holds {routes} of 10 routes")
