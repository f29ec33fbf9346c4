"""A flood at five times the limit passes a real nftables edge. A second edge is simulated, so that, as beside a BGP edge, no counter helps.

By default it is IPv6 UDP inside AH, behind the manual's nfprobe at 1 in 10, which reports it as UDP. The control has no AH.
With FLAGS=1, each flow is one SYN and four packets with no flag, behind unsampled softflowd. The control's four have RST.
Right: less than the limit passes."""
from packets_rig import *

FLAGS = os.environ.get("FLAGS")
host = HOST if FLAGS else HOST6


def flow():
    source, port = stranger(not FLAGS), high_port()
    if FLAGS:
        return [ip(source, host, 6, tcp(port, 443, flags, 20), FLOOD) for flags in [SYN] + 4 * [RST * CONTROL]]
    body = udp(port, 7777, 700)
    return 5 * [ip(source, host, 17, body, FLOOD) if CONTROL else ip(source, host, 51, bytes([17, 4]) + bytes(22) + body, FLOOD)]


own_network()
settings = '[[exporters.router]]\naddress = "127.0.0.1"\nsampling_rate = 1\n' if FLAGS else ""
cluster, line = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,1000\nacme,2001:db8:100::/40,1000\n", [NFTABLES, None], settings), Line()
with cluster:
    softflowd(cluster) if FLAGS else pmacct(cluster, source="pcap_interface: outside\nsampling_rate: 10")
    sent, passed, rule = play(cluster, line, lambda: [web_visitor(host) for _ in range(4)], lambda: [it for _ in range(20) for it in flow()], host, lasting=35)
    rule or broken("the flood got no rule")
    finish(passed < 1000, f"35 s in, {passed:.0f} of {sent:.0f} packets a second pass; the rule is {rule['state']} with {rule['matches_text']}; problems {cluster.api('/problems')['problems']}")
