"""An IPv6 flood whose flow records give an extension header as their protocol must be stopped at the edge.

Input: an IPFIX router that reports the IPv6 header's own Next Header (44 for fragments, 60 for destination options).
One host gets fragmented UDP, and one UDP behind a destination options header, each at ten times the limit for 10 s.
One edge is nftables, and one is GoBGP with a peer that matches as RFC 8956 says (the first header that is no extension).
Right: both edges drop both floods. The router has not given the floods' protocol, so all six are owed (D19).
With --control the router reports 0, as softflowd does for later fragments.
"""

import struct

import edges_rig
import probes_rig
import rig
from edges_rig import CONTROL

FRAGMENTS, OPTIONS = "2001:db8:100::7", "2001:db8:101::7"
FIELDS = [(27, 16), (28, 16), (4, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4), (152, 8), (153, 8)]

edges_rig.own_network()
wire = edges_rig.Wire()
cluster = edges_rig.Cluster(rig.CUSTOMERS, ['{ kind = "nftables" }', edges_rig.bgp_edge()])
_, peer = cluster.gobgp()
with cluster:
    edges_rig.need(lambda: peer.is_up, 30, "the BGP session")
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows, router = (host, int(port)), rig.Templated(10, fields=FIELDS)
    for tick, elapsed in rig.ticks(16):
        flows = [router.flow("2001:db8:102::1", 1, more={27: "2001:db8:ffff::9", 28: "2001:db8:102::1", 34: 1000})]
        for dst, header in ((FRAGMENTS, 44), (OPTIONS, 60)) if elapsed >= 6 else ():
            flows.append(router.flow(dst, 40, more={27: "2001:db8:ffff::9", 28: dst, 34: 1000, 4: 0 if CONTROL else header, 7: 0, 11: 0}))
        router.send(cluster, router.datagram(router.template(), router.data(flows)))
    packets = probes_rig.udp(FRAGMENTS, size=4000) + [probes_rig.ipv6(OPTIONS, 60, bytes([17, 0, 1, 4, 0, 0, 0, 0]) + struct.pack("!HHHH", 40000, 443, 8, 0))]
    passed = sum(probes_rig.forwarded(wire, packet) for packet in packets)
    verdicts = [peer.verdict(FRAGMENTS, later_fragment=True), peer.verdict(OPTIONS)]
    rules = {target: (rule["state"], rule["protocols"]) for target, rule in cluster.rules().items()}
if len(rules) < 2:
    rig.broken(f"the floods got no rules: {rules}")
rig.finish(passed == 0 and verdicts == ["drop"] * 2, f"nftables forwards {passed} of the floods' {len(packets)} kinds of packet, FlowSpec says {verdicts}, under {rules}")
