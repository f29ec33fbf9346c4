"""The later fragments of an IPv6 flood pass for good when the exporter gives them no protocol.

Input: the manual's softflowd command, at 1 in 10, on the way into an nftables edge. A server gets 600 usual packets a second,
and then 3,000 UDP datagrams a second in two fragments each. softflowd exports IPv6's later fragments with protocol 0. They
are 1.5 times the limit by themselves.
Right: less than the limit of 2,000 packets a second passes. A flood with no protocol is blocked in all six.
With --control the host is an IPv4 one, whose fragments keep their protocol.
"""

from packets_rig import *

host = HOST if CONTROL else HOST6


def usual():
    own = [ip(stranger(not CONTROL), host, 17, udp(high_port(), 4500, random.randrange(40, 1200)), USUAL) for _ in range(4)]
    return own + [web_visitor(host) for _ in range(8)]


def flood():
    packets = [it for _ in range(60) for it in fragments(stranger(not CONTROL), host, 17, udp(high_port(), 4500, 2400), FLOOD)]
    # softflowd takes every tenth packet, which must not always be the same fragment.
    return random.sample(packets, len(packets))


cluster, line = router(), Line()
with cluster:
    softflowd(cluster, rate=10)
    result = play(cluster, line, usual, flood, host)
judge_flood(*result)
