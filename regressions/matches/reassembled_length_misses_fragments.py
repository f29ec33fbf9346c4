"""A flood of fragments gets a match for the length of the reassembled datagram, which the edge never sees.

Input: a Linux router with connection tracking is the nftables edge, and exports what it forwards through pmacct's uacctd. The
kernel reassembles after floodwall's filters and before the exporter. A server gets 600 usual packets a second, and then 4,000
UDP datagrams a second of 4,020 bytes, in three fragments each.
Right: less than the limit of 2,000 packets a second passes.
With --control the router tracks no connections, so the exporter sees the fragments.
"""

from packets_rig import *


def usual():
    return [ip(stranger(), HOST, 17, udp(high_port(), high_port(), random.randrange(40, 600)), USUAL) for _ in range(12)]


def flood():
    return [it for _ in range(80) for it in fragments(stranger(), HOST, 17, udp(high_port(), high_port(), 4000), FLOOD)]


cluster, line = router(rate=1), Line()
tracking = "" if CONTROL else "ct state invalid counter; "
sh("nft", "-f", "-", input=f"table inet own {{ chain out {{ type filter hook forward priority 0; {tracking}log group 5 snaplen 256; }}; }}\n")
with cluster:
    pmacct(cluster, program="uacctd", source="uacctd_group: 5\nuacctd_nl_size: 16000000\nsnaplen: 256")
    result = play(cluster, line, usual, flood)
judge_flood(*result)
