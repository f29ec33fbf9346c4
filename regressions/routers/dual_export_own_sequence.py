"""A router that numbers each destination's datagrams by itself must count once.

Input: one router sends the same packet samples to two collectors, from one address, in one format and one domain. Each
destination has its own datagram sequence, as in an sFlow agent's receiver table and as RFC 7011 asks of
IPFIX. The second destination was added later, so its numbers are lower. One router uses sFlow and another IPFIX packet
reports. Each carries 150,000 packets a second to a host of its own, against a limit of 200,000.
Right: no rule, and no complete window with much over 150,000 packets for either host.
With --control both destinations get the same numbers.
"""

import random

import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER


def frame(host):
    return rig.ethernet(rig.ip_packet(host, src=f"203.0.113.{random.randrange(1, 255)}",
                                      payload=rig.transport(rig.UDP, ports=(random.randrange(1024, 65536), 443))))[:96]


with routers_rig.Cluster(collectors=2) as cluster:
    agent = rig.Sflow("127.0.0.2")
    reporter = rig.Templated(10, "127.0.0.3", fields=[(10, 4), (14, 4), (312, 2), (315, 96)])
    behind = 0 if CONTROL else 900
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(20):
        samples = [agent.sample([rig.raw_header(frame(HOST), 518)]) for _ in range(3)]
        first = agent.datagram(samples)
        cluster.send(agent, first, 0)
        cluster.send(agent, first[:16] + rig.words(agent.sequence - behind) + first[20:], 1)

        sets = [reporter.template(), reporter.rate(1000)] if tick % 50 == 0 else []
        number = reporter.sequence
        first = reporter.datagram(*sets, reporter.data([{10: 1, 14: 2, 312: 518, 315: frame(OTHER)} for _ in range(3)]))
        cluster.send(reporter, first, 0)
        cluster.send(reporter, first[:8] + rig.words(number - behind) + first[12:], 1)
    blocked = cluster.blocked()
    epochs = range(int(began) + 7, int(began) + 15)
    counts = {name: cluster.counts(epochs, host) for name, host in (("sFlow", HOST), ("IPFIX", OTHER))}
    print(cluster.health())
doubled = any(status == "complete" and packets > 180_000 for each in counts.values() for status, packets, _ in each)
figures = "; ".join(f"{name}: {routers_rig.summary(each)}" for name, each in counts.items())
rig.finish(not blocked and not doubled, f"150000 packets a second read as {figures}; rules: {blocked}")
