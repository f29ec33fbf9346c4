"""A collector keeps its routers' current sampling rates when a replica that was away returns with older ones.

Input: a NetFlow v9 router announces its sampling rate seldom, as routers do. One aggregator is paused. The router goes from
1 in 2,000 to 1 in 1,000 and says so. Later its collector is restarted, on its own current disk. Then the aggregator goes on.
Five seconds later a host gets twice its limit for six seconds.
Right: it is blocked.
With --control no aggregator is paused.
"""
import signal
import threading
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER

with routers_rig.Cluster() as cluster:
    router, replica = rig.Templated(9), cluster.role("aggregator")[2]

    def faults():
        time.sleep(3)
        CONTROL or cluster.signal(replica, signal.SIGSTOP)
        time.sleep(13)
        cluster.signal("collector-0", signal.SIGTERM)
        cluster.processes["collector-0"].wait()
        cluster.start("collector-0")
        time.sleep(8)
        cluster.signal(replica, signal.SIGCONT)

    began = routers_rig.next_second()
    threading.Thread(target=faults, daemon=True).start()
    for tick, elapsed in rig.ticks(35):
        if tick in (0, 13 * 50):
            cluster.send(router, router.datagram(router.template(), router.rate(1000 if tick else 2000)))
        flood = [router.flow(HOST, 8)] if elapsed >= 29 else []
        cluster.send(router, router.datagram(router.data([router.flow(OTHER, 1), *flood])))
    blocked = cluster.blocked()
    before, after = (routers_rig.summary(cluster.counts(range(int(began) + at, int(began) + at + 3), OTHER)) for at in (20, 28))
rig.finish(blocked == [HOST + "/32"], f"blocked {blocked}; after the restart: {before}; after the replica's return: {after}")
