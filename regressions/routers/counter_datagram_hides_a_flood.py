"""One datagram of interface counters between two turns of a steady sFlow agent hides twice a limit for two seconds.

Input: an agent sends its packet samples once a second, on time, and none is lost or held. Twenty hosts have 300 a turn. A host
whose limit is worth 200 gets twice that for two seconds, from the middle of a turn. 0.7 s after the flood's first turn the agent
sends a datagram with only a counter sample, as it does every 20 s. With --control it sends none.

Right: the host is blocked (P1, D1), and the windows are complete (C7).
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    agent = rig.Sflow()
    began = routers_rig.next_second(0.21)
    for turn, elapsed in rig.ticks(18, every=1):
        hosts = [f"198.18.9.{n % 20}" for n in range(300)] + [HOST] * {10: 200, 11: 400, 12: 200}.get(turn, 0)
        samples = [agent.sample([rig.ipv4_record(hosts[n * 101 % len(hosts)], 100)]) for n in range(len(hosts))]
        for first in range(0, len(samples), 15):
            cluster.send(agent, agent.datagram(samples[first:first + 15]))
        if time.time() > began + elapsed + 0.1:
            rig.broken("a turn left late")
        if turn == 10 and not CONTROL:
            time.sleep(0.7)
            port = rig.words(1) + rig.opaque(rig.words(1) + bytes(84))
            cluster.send(agent, agent.datagram([rig.words(2) + rig.opaque(rig.words(1, 1, 1) + port)]))
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 10, int(began) + 13))
rig.finish(blocked == [HOST + "/32"], f"read as {routers_rig.summary(counts)}; blocked: {blocked}")
