"""A flood of empty connections gets a match for the union of their flags, which no packet has.

Input: softflowd, unsampled, on the way into an nftables edge. A web server gets 600 usual packets a second, and then 2,000
connections a second. Each is a SYN, an ACK and a FIN with ACK, all of 52 bytes, as the server's usual acknowledgements are.
Right: less than the limit of 2,000 packets a second passes.
With --control each of those packets has a source port of its own, and so is a flow by itself.
"""

from packets_rig import *


def connection():
    src, port = stranger(), high_port()
    return [ip(src, HOST, 6, tcp(high_port() if CONTROL else port, 443, flags, 32), FLOOD) for flags in (SYN, ACK, FIN | ACK)]


cluster, line = router(rate=1), Line()
with cluster:
    softflowd(cluster)
    result = play(cluster, line, lambda: [web_visitor() for _ in range(12)], lambda: [it for _ in range(40) for it in connection()])
judge_flood(*result)
