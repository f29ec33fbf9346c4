"""Behind a steady sFlow agent on a one-second timer, a flood is missed if other hosts' traffic has just fallen.

Input: the agent sends on time each second and holds nothing back. Twenty other hosts together have 300 samples a
second until 12 s and 20 from then on. Half a turn after the next turn, a host whose limit is worth 400 gets twice that for
two seconds. With --control the other hosts keep their 300.

Right: twice the limit for two seconds is blocked within 3 s of its records arriving (P1).
"""

import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,400k\n") as cluster:
    agent = rig.Sflow()
    routers_rig.next_second(0.3)
    for turn, _ in rig.ticks(21, every=1, within=0.09):
        hosts = [f"198.18.9.{n % 20}" for n in range(300 if CONTROL or turn <= 12 else 20)]
        hosts += [HOST] * {14: 400, 15: 800, 16: 400}.get(turn, 0)
        samples = [agent.sample([rig.ipv4_record(host, 100)]) for host in hosts]
        for datagram in [agent.datagram(samples[first:first + 15]) for first in range(0, len(samples), 15)]:
            cluster.send(agent, datagram)
    blocked, now = cluster.blocked(), int(time.time())
    counts = cluster.counts(range(now - 6, now - 3))
rig.finish(blocked == [HOST + "/32"], f"twice the limit read as {routers_rig.summary(counts)}; blocked: {blocked}")
