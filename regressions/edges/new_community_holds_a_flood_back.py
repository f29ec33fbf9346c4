"""At an edge with `routes_per_second`, a change of a row's `communities` sends all its routes at once, and a new flood waits for them.

Input: a BGP edge whose router installs 250 routes a second, as its setting says. acme's rules have 2,000 routes there. Its row gets
a community, and half a second later a flood at five times its limit begins on another customer.
Right: the router has the flood's route within 3 s, as it does behind as many ends or covers.
With --control the row gets another limit instead.
"""

from links_rig import *
from load_rig import Traffic, record

VICTIM = "198.19.0.7"
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\nbolt,198.19.0.0/24,100k\n", [bgp_edge(more="flowspec = {}, routes_per_second = 250")])
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the BGP session")
    traffic = Traffic(cluster, "198.18.255.1")
    for n in range(200):
        cluster.add(f"198.18.{n}.7", matches=[f"tcp dst-port {10 * port + 1}" for port in range(10)])
    need(lambda: len(router.flows()) == 2000, 30, "acme's routes")
    time.sleep(2)
    cells = {"host_pps": "150k"} if CONTROL else {"host_pps": "100k", "communities": "64500:100"}
    code, said = request(cluster, "PUT", "/customers/acme/rows/198.18.0.0/16", cells)
    code == 200 or broken(f"the change was refused: {said}")
    time.sleep(0.5)
    began = traffic.play("flood", [record(VICTIM)] * 5)
    took = need(lambda: slow_router_has(router, 250).get(VICTIM + "/32"), 20, "the flood's route") - began
    finish(took < 3, f"the router has the flood's route after {took:.1f} s")
