"""When a reload leaves a FlowSpec edge short of routes, ordinary floods keep the last tenth and an operator's rule is taken off.

Input: budget = 20, twelve customers with a flood at twice their limit, and an operator's rule on a higher address, whose
customer has `blackhole = yes`. A reload adds one trusted source, so each rule takes two routes. With --control the
operator's rule is on a lower address than the floods.

Right: an edge "keeps the last tenth of them for large floods and operators' rules" (docs/bgp-routes.md, R22). That is two routes,
so the operator's rule stays, and ordinary floods hold at most 18.
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
own = "198.18.0" if CONTROL else "198.19.99"
rows = [f"c{n},198.19.{n}.0/24,50k," for n in range(12)] + [f"acme,{own}.0/24,50k,yes", "idle,198.18.200.0/24,50k,"]
cluster = Cluster("customer,prefix,host_pps,blackhole\n" + "\n".join(rows) + "\n",
                  [bgp_edge(more="flowspec = {}, exports_discarded = true, " + BLACKHOLE)], settings={"budget": 20})
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    cluster.add(own + ".7")
    time.sleep(7)
    traffic.play("floods", [record(f"198.19.{n}.7") for n in range(12)])
    need(lambda: len(router.flows()) == 13 and router.unicast(), 20, "the blocks")
    cluster.set("trusted", '["198.51.100.0/24"]')
    cluster.run("reload")
    time.sleep(20)
    ordinary = sum(str(route[0][1]) != own + ".7/32" for route in router.flows())
    verdict, holes, state = router.verdict(own + ".7"), list(router.unicast()), cluster.rules()[own + ".7/32"]["state"]
finish(verdict == "drop" and ordinary <= 18, f"20 s after the reload ordinary floods hold {ordinary} of 20 routes; the operator's rule is "
       f"{state}, its FlowSpec verdict {verdict}, and its blackholes {holes}")
