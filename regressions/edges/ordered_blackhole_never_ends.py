"""A host has 140 pps of usual traffic and a lasting flood of 190, which is filtered; `blackhole_pps` is 280. It is blackholed by order for 10 s.

Right: the blackhole ends with the order. The control gives no order. USUAL=web makes the usual traffic TCP, and adds an nftables edge.
With SHRINK=1 there is no order, and the flood has 300 pps more for its first 12 s; its control has no usual traffic."""
from story_rig import *

own_network()
usual, shrinks = os.environ.get("USUAL", "quic"), os.environ.get("SHRINK")
line, cluster = Line(), Cluster("customer,prefix,host_pps,blackhole_pps\nacme,198.18.0.0/24,200,280\nback,198.19.0.0/24,100k,\n",
                                [NFTABLES] * (usual == "web") + [bgp_edge(more="flowspec = {}, exports_discarded = true, " + BLACKHOLE)])
peer = cluster.gobgp()[1]
with cluster:
    need(lambda: peer.is_up, 30, "the session")
    stage = Stage(cluster, line)
    stage.streams += [(HOST, usual, 0 if shrinks and CONTROL else 140, 0, 999), (HOST, "udp", 190, 12, 999), (HOST, "udp", 300 * bool(shrinks), 12, 24)]
    stage.until(22)
    before = peer.unicast()
    CONTROL or shrinks or cluster.add(HOST, mitigation="blackhole", expires_in_s=10)
    stage.until(100)
    finish(not peer.unicast(), f"at 22 s the router had {before}, and at 100 s it has {peer.unicast()}")
