"""A flood of like connections gets a match for their mean length, which no packet has.

Input: softflowd, unsampled, on the way into an nftables edge. A web server gets 600 usual packets a second, and then 1,500
connections a second. Each has a SYN, an ACK, a request and a FIN, of 60, 52, 252 and 52 bytes, so every flow's mean is 104.
Right: less than the limit of 2,000 packets a second passes.
With --control the request is one byte longer, so that the mean is no whole number.
"""

from packets_rig import *


def connection():
    src, port = stranger(), high_port()
    return [ip(src, HOST, 6, tcp(port, 443, flags, size), FLOOD) for flags, size in ((SYN, 40), (ACK, 32), (PSH | ACK, 232 + CONTROL), (FIN | ACK, 32))]


cluster, line = router(rate=1), Line()
with cluster:
    softflowd(cluster)
    result = play(cluster, line, lambda: [web_visitor() for _ in range(12)], lambda: [it for _ in range(30) for it in connection()])
judge_flood(*result)
