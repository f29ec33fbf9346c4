"""A former GoBGP goes on blackholing an address that was put on the never-block list, and dropping for a withdrawn rule.

Input: a BGP edge with a blackhole on bolt's /24, and filters on acme's /24 (UDP) and on one host in it (TCP). `edge.api`
is changed to a second GoBGP whose session is not up yet, with a reload and a restart of the enforcer. Then the host's rule
is withdrawn, and one address of each /24 is put on the never-block list. With --control the edge is not moved.

Right: no rule touches a never-block destination (R19), and stray filters go within 10 s (R5).
"""

from edges_rig import *

own_network()
more = "flowspec = {}, " + BLACKHOLE
cluster = Cluster("customer,prefix,host_pps,blackhole\nacme,198.18.0.0/16,200k,\nbolt,198.19.0.0/16,200k,yes\n", [bgp_edge(more=more)])
_, router = cluster.gobgp()
cluster.others.append(Gobgp(cluster.root, 1, FAMILIES))
with cluster:
    time.sleep(2)
    cluster.add("198.19.0.0/24")
    cluster.add("198.18.0.0/24", protocols=["udp"])
    host = cluster.add("198.18.0.5", protocols=["tcp"])
    need(lambda: router.unicast() and len(router.flows()) == 3, 10, "the routes")
    time.sleep(2)
    if not CONTROL:
        cluster.set_edge(0, bgp_edge(50052, more))
        cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(3)
    cluster.withdraw(host)
    cluster.set("never_block", '["198.18.0.53/32", "198.19.0.53/32"]')
    cluster.run("reload")
    need(lambda: all(rule["except"] for rule in cluster.rules().values()), 10, "the reload")
    time.sleep(12)
    wrong = [what for what, is_so in (
        ("never-block 198.19.0.53 is blackholed", any(ipaddress.ip_address("198.19.0.53") in ipaddress.ip_network(net) for net in router.unicast())),
        ("never-block 198.18.0.53 is filtered", router.verdict("198.18.0.53") == "drop"),
        ("the withdrawn rule still drops TCP", router.verdict("198.18.0.5", protocol=6) == "drop")) if is_so]
    listed = list(cluster.filters())
finish(not wrong, f"12 s later: {wrong}; /filters lists {listed}")
