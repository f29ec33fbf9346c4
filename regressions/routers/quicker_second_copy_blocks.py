"""Adding a second destination must block nothing, though its path is quicker than the first's.

Input: a steady IPFIX router carries 0.7 times a host's limit, from many senders. Its export takes 2 s to reach collector 0. From 12 s
on it also sends the same records at once to collector 1, from another address.
Right: no rule.
With --same the second export has the first's address. With --one it has that address and goes to collector 0 too.
With --control the first path is as quick as the second.
"""

import random
import sys
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

ONE, SAME = "--one" in sys.argv[2:], "--same" in sys.argv[2:]

with routers_rig.Cluster(collectors=2) as cluster:
    routers, on_the_way = [rig.Templated(10), rig.Templated(10, "127.0.0.2" if SAME or ONE else "127.0.0.3")], []
    routers[1].sequence = 5_000_000
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(25):
        flows = [routers[0].flow(HOST, 1, more={8: f"203.0.113.{random.randrange(250)}", 7: random.randrange(1024, 65536)})
                 for _ in range(3 if tick % 5 else 2)]
        copies = [it.datagram(*[it.template(), it.rate(1000)] if tick % 50 == 0 else [], it.data(flows)) for it in routers]
        on_the_way.append((time.time() + (0 if CONTROL else 2), copies[0]))
        while on_the_way and on_the_way[0][0] <= time.time():
            cluster.send(routers[0], on_the_way.pop(0)[1])
        if elapsed >= 12:
            cluster.send(routers[1], copies[1], 0 if ONE else 1)
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 9, int(began) + 20))
rig.finish(not blocked, f"140000 packets a second read as {routers_rig.summary(counts)}; blocked: {blocked}")
