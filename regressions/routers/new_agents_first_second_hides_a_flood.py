"""Twice a limit for two seconds is never blocked if it comes in an sFlow agent's first seconds at a collector.

Input: a steady agent sends every 250 ms, 175 samples for twenty hosts. It begins to export to a collector that has long been
running. In its first two seconds a host whose limit is worth 20 gets twice that. With --control that is 8 s later.

Right: the host is blocked (P1, D1). In a router's first seconds "its floods are still blocked" (INTERFACE.md, "Time").
"""

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,20k\nother,198.19.0.0/16,1M\n") as cluster:
    agent, onset = rig.Sflow(), 32 if CONTROL else 0
    routers_rig.next_second(0.21)
    for turn, _ in rig.ticks(onset / 4 + 8, every=0.25):
        hosts = [f"198.19.9.{n % 20}" for n in range(175)] + [HOST] * (10 if 0 <= turn - onset < 8 else 0)
        samples = [agent.sample([rig.ipv4_record(hosts[n * 101 % len(hosts)], 100)]) for n in range(len(hosts))]
        for first in range(0, len(samples), 15):
            cluster.send(agent, agent.datagram(samples[first:first + 15]))
    blocked = cluster.blocked()
rig.finish(blocked == [HOST + "/32"], f"blocked: {blocked}")
