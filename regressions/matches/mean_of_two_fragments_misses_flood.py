"""A flood of datagrams in two fragments gets a match for the fragments' mean length, which neither has.

Input: the manual's pmacct file, unsampled, on the way into an nftables edge. A VPN server gets 600 usual packets a second, and
then 3,000 datagrams a second to the same port, each in fragments of 1,500 and 540 bytes. pmacct reports both in one flow.
Right: less than the limit of 2,000 packets a second passes.
With --control the second fragment is one byte longer, so that the mean is no whole number.
"""

from packets_rig import *


def usual():
    return [ip(stranger(), HOST, 17, udp(high_port(), 4500, random.randrange(40, 600)), USUAL) for _ in range(12)]


def flood():
    return [it for _ in range(60) for it in fragments(stranger(), HOST, 17, udp(high_port(), 4500, 2000 + CONTROL), FLOOD)]


cluster, line = router(rate=1), Line()
with cluster:
    pmacct(cluster)
    result = play(cluster, line, usual, flood)
judge_flood(*result)
