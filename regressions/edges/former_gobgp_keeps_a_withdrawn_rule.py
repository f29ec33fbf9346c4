"""While an enforcer moves to another GoBGP, the former one goes on dropping a withdrawn /16, listed nowhere.

Input: rules on 198.18.0.0/16 and on 198.18.1.7 at a BGP edge. `edge.api` moves to a second GoBGP, whose router has not been
set up for FlowSpec yet. The /16's rule is then withdrawn. With --control the host's rule is outside the /16.

Right: the former edge keeps exactly the filters that the new one does not carry. A filter with no rule goes within 10 s.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,200k\n", [bgp_edge()])
_, router = cluster.gobgp()
_, second = cluster.gobgp(1, families=["ipv4-unicast"])
host = "198.19.1.7" if CONTROL else "198.18.1.7"
with cluster:
    wide = cluster.add("198.18.0.0/16", protocols=["udp"])
    cluster.add(host)
    need(lambda: len(router.flows()) == 2 and second.is_up, 20, "the rules")
    time.sleep(3)
    cluster.set_edge(0, bgp_edge(50052))
    cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(4)
    cluster.withdraw(wide)
    time.sleep(15)
    bystander, victim = router.verdict("198.18.200.1"), router.verdict(host)
    rules, listed = list(cluster.rules()), list(cluster.filters())
finish(bystander == "pass" and victim == "drop", f"15 s after the /16's withdrawal the router does `{bystander}` with UDP to it, and "
       f"`{victim}` with the host; rules {rules}, filters {listed}")
