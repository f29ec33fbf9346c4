"""A flood of IPv6 packets whose destination options header is longer than they are is sampled by sFlow, and meets an nftables edge.

Right: less than the limit passes. The control's packets have a UDP header in its place.
"""
import sys

from agent_rig import *

own_network()
action = "rate-limit 40k" if "--limit" in sys.argv else "drop"
cluster, line = Cluster(f"customer,prefix,host_pps,host_bps,action\nacme,2001:db8:100::/40,300,2G,{action}\n", [NFTABLES]), Line()
protocol, body = (17, udp(4000, 443, 8)) if CONTROL else (60, bytes([17, 50]) + bytes(20))
with cluster:
    flood = lambda: [ip(stranger(True), HOST6, protocol, body, FLOOD) for _ in range(16)]
    sent, passed, rule = play(cluster, line, lambda: [web_visitor(HOST6) for _ in range(2)], flood, HOST6, Agent(cluster).show, lasting=40)
    rule or broken("no rule")
    finish(passed < 300, f"35 to 40 s into the flood, {passed:.0f} of its {sent:.0f} packets a second pass a limit of 300; the rule is "
           f"{rule['state']} with {rule['matches_text']}; problems: {[it['faults'] for it in cluster.api('/problems')['problems']]}")
