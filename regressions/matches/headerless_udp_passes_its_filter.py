"""A flood of IP packets with protocol 17 and no UDP header gets an installed rule whose routes hit none of it.

Input: the manual's softflowd, and a BGP edge with `exports_discarded`. A web server gets three times its limit of such packets, which a
flow cache reports with both ports zero and a length that no fragment has. With --control they have a header, with both ports zero.
Right: the rule's matches leave less than the limit, whatever packets the records may stand for.
"""

import packets_rig
import probes_rig
import rig
from edges_rig import *

HOST = "198.18.0.7"
probes_rig.own_network("softflowd")
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200\n", [bgp_edge(more="flowspec = {}, exports_discarded = true")])
_, router = cluster.gobgp()
with cluster, probes_rig.Probe(cluster, "softflowd -v 9 -B 16000000 -t maxlife=1 -t expint=1") as probe:
    for _, elapsed in rig.ticks(32):
        probe.send(packets_rig.web_visitor())
        for _ in range(12 * (elapsed >= 14)):
            probe.send(packets_rig.ip(packets_rig.stranger(), HOST, 17, packets_rig.udp(0, 0, 8) if CONTROL else b"", 101))
    rule = cluster.rules().get(HOST + "/32") or broken("the flood got no rule")
    # A packet with no header has no port, and this one is no fragment.
    is_hit = any(it["protocol"] == "udp" and not it.get("fragment") and it.get("length", [0])[0] <= 20 + 8 * CONTROL
                 and (CONTROL or not {"src_port", "dst_port"} & set(it)) for it in rule["matches"])
    finish(is_hit, f"18 s into the flood its rule is {rule['state']} with {rule['matches_text']!r}, in {len(router.flows())} routes")
