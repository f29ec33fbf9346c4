"""At an edge with `routes_per_second`, a flood's filter waits for every operator's order that comes after it.

Input: a BGP edge whose router installs 250 routes a second, as its setting says. A script blocks 20 TCP ports on each of 125
hosts, which takes it 2.5 s and fits the budget. Floods at five times their limits begin on four other customers just as it starts.
Right: the router has each flood's route within 3 s.
With --control the edge has no `routes_per_second`, so the same router gets its updates in the order of their coming.
"""

from links_rig import *
from load_rig import Traffic, record

VICTIMS = [f"198.19.{n}.7" for n in range(4)]
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n" + "".join(f"c{n},198.19.{n}.0/24,100k\n" for n in range(4)),
                  [bgp_edge(more="flowspec = {}" + ", routes_per_second = 250" * (not CONTROL))])
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the BGP session")
    traffic, began = Traffic(cluster, "198.18.255.1"), {}
    time.sleep(7)
    for n, _ in rig.ticks(2.5, every=0.02):
        if n % 2 == 0 and n < 8:
            began[VICTIMS[n // 2]] = traffic.play(n, [record(VICTIMS[n // 2])] * 5)
        cluster.add(f"198.18.{n}.7", matches=[f"tcp dst-port {10 * port + 1}" for port in range(20)])
    need(lambda: len(router.flows()) >= 2504, 30, "all routes")
    has, rules = slow_router_has(router, 250), cluster.rules()
    print("acknowledged after", [round(rules[it + "/32"]["acknowledged_at"] / 1000 - at, 2) for it, at in began.items()])
    took = [has[it + "/32"] - at for it, at in began.items()]
    finish(max(took) < 3, "the router has the floods' routes after " + ", ".join(f"{it:.1f}" for it in took) + " s")
