"""Behind `softflowd -T proto` on a link with no TCP, a UDP flood gets a rule on `fragment` alone, and passes.

Input: softflowd exports protocols but no ports. The link carries only UDP, and a host gets 2.2 times its limit for 10 s.
The edge is nftables. With --control the link also carries a little TCP.

Right: the rule stops the flood (B13, D17).
"""

import edges_rig
import probes_rig
import rig
from edges_rig import CONTROL

HOST = "198.18.0.7"
probes_rig.own_network("softflowd", "nft")
wire, flood = edges_rig.Wire(), probes_rig.udp(HOST)
with edges_rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n", ['{ kind = "nftables" }']) as cluster, \
        probes_rig.Probe(cluster, "softflowd -v 9 -s 2 -T proto -t maxlife=1 -t expint=1") as probe:
    for _, elapsed in rig.ticks(16):
        usual = probes_rig.udp("198.18.9.1") * 3 + [probes_rig.ipv4("198.18.9.2", 6, rig.transport(6))] * 2 * CONTROL
        for packet in usual + flood * (44 if elapsed >= 6 else 0):
            probe.send(packet)
    rule = cluster.rules().get(HOST + "/32") or rig.broken("no rule")
    passes = probes_rig.forwarded(wire, flood[0])
rig.finish(not passes, f"after 10 s the rule on {rule['signatures'] or rule['protocols']} is {rule['state']}, and the flood {'passes' if passes else 'is dropped'}")
