"""With no operator and no fault, a host's rule ends inside a subnet's rule, and its filter stays at the router.

Input: a BGP edge. A UDP flood of 4 Gbit/s gets 198.18.1.7 blackholed. A UDP carpet then gets its /24 a filter. The host's
flood ends and the carpet goes on. With --control the carpet is on the next /24.

Right: 15 s after the host's rule has ended, the edge has nothing for it.
"""

from edges_rig import *
from load_rig import Traffic, record

HOST, SUBNET = "198.18.1.7", "198.18.2" if CONTROL else "198.18.1"
own_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps,blackhole_bps\nacme,198.18.0.0/16,200k,800k,3G\n",
                  [bgp_edge(more="flowspec = {}, exports_discarded = true, " + BLACKHOLE)])
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    traffic.play("flood", [record(HOST, size=1000)] * 5)
    need(lambda: HOST + "/32" in router.unicast(), 30, "the blackhole")
    traffic.play("carpet", [record(f"{SUBNET}.{n}") for n in range(100, 125)])
    need(lambda: SUBNET + ".0/24" in cluster.rules(), 15, "the carpet's rule")
    traffic.end("flood")
    need(lambda: HOST + "/32" not in cluster.rules(), 120, "the end of the host's rule")
    time.sleep(15)
    rules, filters, holes = list(cluster.rules()), cluster.filters(), list(router.unicast())
finish(HOST + "/32" not in [*filters, *holes], f"rules {rules}, filters {list(filters)}, blackholes {holes}")
