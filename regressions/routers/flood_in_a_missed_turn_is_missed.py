"""A flood of five times a limit for two seconds is never blocked if its sFlow agent misses one turn of its timer.

Input: an agent sends 100 samples for twenty hosts once a second. A host whose limit is worth 100 gets five times that for
two seconds. The first of those two turns is missed, and the second has all the samples. With --control none is missed.

Right: a backlog with no times of its own is spread evenly over its stall, and judged so (INTERFACE.md, "What is blocked").
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
    agent, samples = rig.Sflow(), []
    routers_rig.next_second(0.3)
    for turn, _ in rig.ticks(23, every=1):
        for n in range(100):
            hosts = [f"198.18.9.{n % 20}"] + [HOST] * (5 if turn in (14, 15) else 0)
            samples += [agent.sample([rig.ipv4_record(host, 100)]) for host in hosts]
        while samples and (CONTROL or turn != 14):
            cluster.send(agent, agent.datagram(samples[:15]))
            del samples[:15]
    blocked, now = cluster.blocked(), int(time.time())
    counts = cluster.counts(range(now - 9, now - 5))
rig.finish(blocked == [HOST + "/32"], f"five times the limit read as {routers_rig.summary(counts)}; blocked: {blocked}")
