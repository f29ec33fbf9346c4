"""A flood of later IPv6 fragments of AH gets an `installed` rule on `other`, and every packet of it passes nftables.

Input: sFlow samples of such fragments at 2.5 times a limit, and an nftables edge. With --control they are fragments of SCTP.
Right: the rule matches what carries the flood (D17), so the sampled packet is dropped.
"""

import probes_rig
import rig
from edges_rig import *

own_network()
wire, HOST = Wire(), "2001:db8:100::7"
fragment = probes_rig.ipv6(HOST, 44, struct.pack("!BBHI", 132 if CONTROL else 51, 0, 1233, 7) + bytes(200))
with Cluster(rig.CUSTOMERS, ['{ kind = "nftables" }']) as cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows, agent = (host, int(port)), rig.Sflow()
    for _ in rig.ticks(8):
        agent.send(cluster, agent.datagram([agent.sample([rig.raw_header(rig.ethernet(fragment)[:128], len(fragment) + 18)]) for _ in range(10)]))
    rule = cluster.rules().get(HOST + "/128") or broken("no rule")
    passes = probes_rig.forwarded(wire, fragment)
finish(not passes, f"the rule on {rule['protocols']} is {rule['state']}, and the flood's packets {'pass' if passes else 'are dropped'}")
