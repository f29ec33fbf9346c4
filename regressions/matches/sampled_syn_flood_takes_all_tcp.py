"""A pure SYN flood at five times the limit from five flows, whose SYNs have mixed lengths. The manual's nfprobe samples 1 in 10.
The row has filter = protocol. Right: the rule spares the host's other TCP. In the control the SYNs have one length."""
import sys

from packets_rig import *

flows = [(stranger(), high_port()) for _ in range(5)]
flood = [ip(source, HOST, 6, tcp(port, 443, SYN, 40 if CONTROL else size), FLOOD) for source, port in flows for size in (20, 24, 32, 40)]
own_network()
cluster, line = Cluster(f"customer,prefix,host_pps,filter\nacme,198.18.0.0/16,1000,{'matches' if 'matches' in sys.argv else 'protocol'}\n", [NFTABLES, None], ""), Line()
with cluster:
    pmacct(cluster, source="pcap_interface: outside\nsampling_rate: 10")
    sent, passed, rule = play(cluster, line, lambda: [web_visitor(HOST) for _ in range(4)], lambda: 5 * flood, HOST, lasting=25)
    rule or broken("the flood got no rule")
    finish(rule["matches_text"] != "tcp", f"{passed:.0f} of {sent:.0f} pass; the rule has {rule['matches_text']}, {rule['protocols']}")
