"""A replica's restart must not turn two known copies into a block.

Input: a steady IPFIX router carries 0.7 times a host's limit, from many senders. It sends the same records to two collectors, from two
addresses. The second path takes 2 s, and its export begins at 3 s. At 20 s one aggregator is killed, and a second later it is started.
Right: no rule.
With --one both exports have one address and go to one collector. With --control nothing is restarted.
"""

import random
import signal
import sys
import threading
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

ONE = "--one" in sys.argv[2:]


def restart(name):
    cluster.signal(name, signal.SIGKILL)
    time.sleep(1)
    cluster.start(name)


with routers_rig.Cluster(collectors=2) as cluster:
    routers, on_the_way = [rig.Templated(10), rig.Templated(10, "127.0.0.2" if ONE else "127.0.0.3")], []
    routers[1].sequence = 5_000_000
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(32, within=0.2):
        flows = [routers[0].flow(HOST, 1, more={8: f"203.0.113.{random.randrange(250)}", 7: random.randrange(1024, 65536)})
                 for _ in range(3 if tick % 5 else 2)]
        copies = [it.datagram(*[it.template(), it.rate(1000)] if tick % 50 == 0 else [], it.data(flows)) for it in routers]
        cluster.send(routers[0], copies[0])
        on_the_way += [(time.time() + 2, copies[1])] * (elapsed >= 3)
        while on_the_way and on_the_way[0][0] <= time.time():
            cluster.send(routers[1], on_the_way.pop(0)[1], 0 if ONE else 1)
        if tick == 1000:
            if cluster.blocked():
                rig.broken("it was blocked before the restart")
            if not CONTROL:
                threading.Thread(target=restart, args=(cluster.role("aggregator")[0],)).start()
    blocked, counts = cluster.blocked(), cluster.counts(range(int(began) + 15, int(began) + 26))
rig.finish(not blocked, f"140000 packets a second read as {routers_rig.summary(counts)}; blocked: {blocked}")
