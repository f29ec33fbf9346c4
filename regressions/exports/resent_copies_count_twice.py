"""Deltas that are sent again count both copies of a router whose buffers leave at different moments.

Input: a steady NetFlow v5 router exports the same 15 varied records a second, from one address, to two collectors. Each destination's
buffer leaves every second, 0.5 s after the other's. After 25 s or more the three replicas are restarted together.
With --all every node is restarted in good order. With --cut nothing restarts, but both collectors are cut off from the replicas for 12 s.
Right: no window has more packets than were sent.
With --control both buffers leave together.
"""

import sys
import threading
import time

import history_rig
import rig
import routers_rig
from exports_rig import HOST, Export, Sampler, read
from routers_rig import CONTROL

RECORDS = 15


class Cluster(routers_rig.Cluster, history_rig.Cluster):
    pass


history_rig.private_network()
with Cluster(collectors=2) as cluster:

    def fault():
        if "--cut" in sys.argv:
            cluster.cut(cluster.role("collector"), cluster.role("aggregator"))
            time.sleep(12)
            return cluster.heal()
        names = list(cluster.nodes) if "--all" in sys.argv else cluster.role("aggregator")
        [cluster.processes[name].terminate() for name in names]
        [cluster.processes[name].wait() for name in names]
        [cluster.start(name) for name in names]

    sampler, exports = Sampler(), [Export(cluster, 5, n, every=1, phase=0 if CONTROL else 0.5 * n) for n in (0, 1)]
    at = next(it for it in range(int(time.time()) + 25, int(time.time()) + 90) if it % 60 >= 15)  # its last 15 s are in an unsaved minute
    threading.Timer(at - time.time(), fault).start()
    for _ in rig.ticks(at + 30 - time.time()):
        flows = sampler.take(HOST, RECORDS)
        for export in exports:
            export.add(flows)
            export.tick()
    rows = read(cluster, sampler, range(at - 15, at + (12 if "--cut" in sys.argv else -3)))
high = [row[:3] for row in rows if row[1] > 1.3 * row[2]]
rig.finish(not high, f"{len(high)} of {len(rows)} windows are too high, {sum(row[0] == 'complete' for row in high)} of them complete; (status, counted, sent): {high[:2]}")
