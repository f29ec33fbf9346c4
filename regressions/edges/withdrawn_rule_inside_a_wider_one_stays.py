"""A rule that ends inside a wider rule never leaves a real edge, and its blackhole goes on cutting the host off.

Input: an nftables edge, and a BGP edge with FlowSpec and blackholes. acme accepts a blackhole past 1 Gbit/s. A UDP flood of
4 Gbit/s gets 198.18.1.7 blackholed. An operator drops UDP to 198.18.1.0/24, the flood ends, and the host's rule is
withdrawn. With --control the operator's rule is on the next /24.

Right: within 10 s the edges list no filter without a rule, the router has no blackhole, and TCP reaches the host.
"""

from edges_rig import *
from load_rig import Traffic, record

HOST = "198.18.1.7"
own_network()
wire = Wire()
cluster = Cluster("customer,prefix,host_pps,blackhole_bps\nacme,198.18.0.0/16,200k,1G\n",
                  ['{ kind = "nftables" }', bgp_edge(more="flowspec = {}, exports_discarded = true, " + BLACKHOLE)])
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    traffic.play("flood", [record(HOST, size=1000)] * 5)
    need(lambda: HOST + "/32" in router.unicast(), 30, "the blackhole")
    cluster.add("198.18.2.0/24" if CONTROL else "198.18.1.0/24", protocols=["udp"])
    time.sleep(2)
    traffic.end("flood")
    time.sleep(3)
    cluster.withdraw(cluster.rules()[HOST + "/32"])
    time.sleep(20)
    rules = cluster.rules()
    strays = [(edge, target) for edge in cluster.role("enforcer") for target in cluster.filters(edge) if target not in rules]
    holes, passes = list(router.unicast()), wire.passes(HOST, protocol=6)
    print(list(rules), cluster.api("/problems")["problems"], cluster.filters("enforcer-1"))
finish(not strays and not holes and passes, f"20 s after the withdrawal: blackholes {holes}, TCP {'passes' if passes else 'is dropped by'} "
       f"nftables, filters with no rule {strays}")
