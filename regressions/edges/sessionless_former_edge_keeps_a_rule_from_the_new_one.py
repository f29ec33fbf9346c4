"""A former GoBGP whose router is gone keeps a rule at a step that the working edge cannot take, so no router carries it.

Input: an edge with `divert` and `blackhole`, and a customer with `divert = yes` and `blackhole_bps`. A flood is blackholed.
The edge's BGP session ends for good, so the operator moves the enforcer, by a reload and a restart, to another GoBGP that has
`divert` alone. With --control the first GoBGP is stopped too.

Right: the only edge that works diverts the flood (B13, E12, E16), and the former one "is cleared once the new one works" (E18).
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
cluster = Cluster("customer,prefix,host_pps,divert,blackhole_bps\nacme,198.18.0.0/16,100k,yes,2G\n",
                  [bgp_edge(more=f"exports_discarded = true, {DIVERT}, {BLACKHOLE}")])
first, old = cluster.gobgp()
_, new = cluster.gobgp(1)
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    need(lambda: old.is_up and new.is_up, 20, "the sessions")
    time.sleep(7)
    traffic.play("flood", [record("198.18.0.7", size=1400, ports=(40000 + n, 443)) for n in range(4)])
    need(lambda: "192.0.2.66" in old.unicast().values(), 20, "the blackhole")
    first.stop() if CONTROL else old.shut()
    cluster.set_edge(0, bgp_edge(50052, "exports_discarded = true, " + DIVERT))
    cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(30)
    rule, held = cluster.rules()["198.18.0.7/32"], (old.unicast(), new.unicast())
finish(any(held), f"30 s after the move the rule is a {rule['state']} {rule['mitigation']}, and the former and the new router hold {held}")
