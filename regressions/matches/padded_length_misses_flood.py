"""A flood of packets under 46 bytes gets a match for length 46, which hits none of them.

Input: the manual's softflowd command, at 1 in 10, on the way into an nftables edge. A web server gets 600 usual packets a
second, and then 6,000 SYNs a second of 40 bytes. Ethernet pads each to 46, and softflowd counts the padding.
Right: less than the limit of 2,000 packets a second passes.
With --control the frames are not padded, as on a virtual link.
"""

from packets_rig import *

cluster, line = router(), Line(pads=not CONTROL)
with cluster:
    softflowd(cluster, rate=10)
    result = play(cluster, line, lambda: [web_visitor() for _ in range(12)],
                  lambda: [ip(stranger(), HOST, 6, tcp(high_port(), 443, SYN, 20), FLOOD) for _ in range(120)])
judge_flood(*result)
