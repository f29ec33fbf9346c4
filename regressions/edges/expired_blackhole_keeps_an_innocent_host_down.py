"""A timed blackhole that runs out leaves its host dropped by an automatic rule, though it never had a flood.

Input: a BGP edge with FlowSpec, blackholes, `exports_discarded` and posted counters. A host with a limit of 200 kpps gets 20 kpps from
its clients, and 600 kpps from a trusted source. An admin blackholes it for 15 s, which drops the trusted source too.
With --control the trusted source sends 100 kpps.

Right: trusted sources count towards no limit, so 20 s after the order's end there is no rule, and the clients pass.
"""

from polled_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n",
                  [bgp_edge(more=f"flowspec = {{}}, {BLACKHOLE}, exports_discarded = true")], settings={"trusted": '["172.16.0.0/12"]'})
daemon, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 30, "the session")
    world = World(cluster, router, exports_all=True)
    world.send(HOST, 20, "tcp", size=100)
    world.send(HOST, 100 if CONTROL else 600, "tcp", size=100, src="172.16.0.1")
    time.sleep(10)
    cluster.rules() and broken("a rule came before the order")
    cluster.add(HOST, mitigation="blackhole", expires_in_s=15)
    end = time.time() + 15
    need(router.unicast, 10, "the blackhole")
    time.sleep(35)
    print(cluster.run("rules", "show", HOST))
    rules = [(it["origin"], it["matches_text"]) for it in cluster.rules().values()]
    wait_for(lambda: not world.dropper(HOST, protocol=6), 120)
    late, attacks = router.log[-1][0] - end, cluster.api("/summary")["summary"]["attacks"]
finish(not rules, f"20 s after the order's end the rules are {rules}; its last route went {late:.0f} s after that end; attacks reported: {attacks}")
