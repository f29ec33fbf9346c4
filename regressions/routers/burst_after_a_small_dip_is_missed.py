"""Behind a steady sFlow agent on a half-second timer, a shortfall of 60 samples hides a burst of 1,500.

Input: the agent sends on time and holds nothing back. Twenty other hosts together have 200 samples a turn, but 140 in
one turn. In the next two turns a host whose limit is worth 1,000 gets 1.5 times that. With --control there is no dip.

Right: 1.5 times the limit for one second is blocked behind a steady exporter (F1). The 60 samples cannot explain it.
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1M\n") as cluster:
    agent, turns = rig.Sflow(), []
    for turn in range(36):
        hosts = [f"198.18.9.{n % 20}" for n in range(140 if turn == 24 and not CONTROL else 200)]
        hosts += [HOST] * (750 if turn in (25, 26) else 0)
        turns.append([agent.sample([rig.ipv4_record(host, 100)]) for host in hosts])
    routers_rig.next_second(0.2)
    for turn, _ in rig.ticks(18, every=0.5):
        for first in range(0, len(turns[turn]), 15):
            cluster.send(agent, agent.datagram(turns[turn][first:first + 15]))
    blocked, now = cluster.blocked(), int(time.time())
    counts = cluster.counts(range(now - 5, now - 3))
rig.finish(blocked == [HOST + "/32"], f"1.5 times the limit read as {routers_rig.summary(counts)}; blocked: {blocked}")
