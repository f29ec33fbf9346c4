"""A steady sFlow agent on a one-second timer has partial windows whenever its traffic dips and comes back.

Input: the agent sends on time each second and holds nothing back. Its traffic, to twenty hosts far under their limits,
is drawn anew each second from 180 to 420 samples. With --control it is always 300.

Right: a steady exporter's windows settle as complete (INTERFACE.md, "Windows and minutes").
"""

import random
import time

import rig
import routers_rig
from routers_rig import CONTROL

with routers_rig.Cluster() as cluster:
    agent, dice, began = rig.Sflow(), random.Random(1), routers_rig.next_second(0.3)
    for turn, elapsed in rig.ticks(42, every=1):
        count = 300 if CONTROL else dice.randint(180, 420)
        samples = [agent.sample([rig.ipv4_record(f"198.18.9.{n % 20}", 100)]) for n in range(count)]
        for datagram in [agent.datagram(samples[first:first + 15]) for first in range(0, count, 15)]:
            cluster.send(agent, datagram)
        if time.time() - began - elapsed > 0.09:
            rig.broken("this machine was too busy to keep the timer")
    counts = cluster.counts(range(int(began) + 7, int(began) + 37), "198.18.9.0")
rig.finish(all(status == "complete" for status, _, _ in counts), routers_rig.summary(counts))
