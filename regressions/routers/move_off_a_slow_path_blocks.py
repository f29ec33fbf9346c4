"""A router that is moved from a slow path to a quick one, with another address, gets nothing blocked.

Input: a steady IPFIX router carries 0.7 times a host's limit. Its export takes 2 s to reach collector 0, and no `path_delay_ms`
says so. From 12 s on it goes to collector 1 at once, from another address. With --control both paths are quick.
Right: no rule.
"""

import random
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster(collectors=2) as cluster:
    router, on_the_way = rig.Templated(10), []
    other = rig.Templated(10, "127.0.0.3")
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(22):
        flows = [router.flow(HOST, 1, more={8: f"203.0.113.{random.randrange(250)}", 7: random.randrange(1024, 65536)})
                 for _ in range(3 if tick % 5 else 2)]
        datagram = router.datagram(*[router.template(), router.rate(1000)] if tick % 50 == 0 else [], router.data(flows))
        if elapsed < 12:
            on_the_way.append((time.time() + (0 if CONTROL else 2), datagram))
        else:
            cluster.send(other, datagram, 1)
        while on_the_way and on_the_way[0][0] <= time.time():
            cluster.send(router, on_the_way.pop(0)[1])
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 9, int(began) + 18))
rig.finish(not blocked, f"140000 packets a second read as {routers_rig.summary(counts)}; blocked: {blocked}")
