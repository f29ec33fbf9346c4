"""Interface counters between the turns of a steady sFlow agent get a host blocked at 0.75 times its limit.

Input: an agent sends its packet samples once a second, on time, and none is lost or held. A host whose limit is worth 200 has 150
a turn. The agent also sends a datagram with only a counter sample every 0.2 s, except in one second. With --control it sends none.

Right: no rule.
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    agent = rig.Sflow()
    port = rig.words(1) + rig.opaque(rig.words(1) + bytes(84))
    began = routers_rig.next_second(0.21)
    for tick, elapsed in rig.ticks(16, every=0.2):
        if tick % 5 == 0:
            for _ in range(10):
                cluster.send(agent, agent.datagram([agent.sample([rig.ipv4_record(HOST, 100)]) for _ in range(15)]))
            if time.time() > began + elapsed + 0.1:
                rig.broken("a turn left late")
        elif tick // 5 != 10 and not CONTROL:
            cluster.send(agent, agent.datagram([rig.words(2) + rig.opaque(rig.words(tick, 1, 1) + port)]))
    blocked = cluster.blocked()
rig.finish(not blocked, f"blocked: {blocked}")
