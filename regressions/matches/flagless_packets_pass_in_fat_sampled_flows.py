"""A flood at five times the limit from five flows, each of one SYN in five packets and four with no flags, all of one length.
The manual's nfprobe samples 1 in 10. The edges are nftables and a simulated one, so no counter helps.
Right: less than the limit passes. The control's four have RST."""
from packets_rig import *

flows = [(stranger(), high_port()) for _ in range(5)]
flood = 4 * [ip(source, HOST, 6, tcp(port, 443, flags, 20), FLOOD) for source, port in flows for flags in [SYN] + 4 * [RST * CONTROL]]
own_network()
cluster, line = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n", [NFTABLES, None], ""), Line()
with cluster:
    pmacct(cluster, source="pcap_interface: outside\nsampling_rate: 10")
    sent, passed, rule = play(cluster, line, lambda: [web_visitor(HOST) for _ in range(4)], lambda: flood, HOST, lasting=35)
    rule or broken("the flood got no rule")
    finish(passed < 1000, f"35 s in, {passed:.0f} of {sent:.0f} packets a second pass; the rule is {rule['state']} with {rule['matches_text']}; problems {cluster.api('/problems')['problems']}")
