"""Windows from a time in which two copies had parted must be right after a resend.

Input: two v9 exports of a host at 0.75 times its limit are copies for 8 s, parts until 22 s, and then copies again. Every replica
restarts at 33 s, while the router goes on.
Right: nothing is blocked, and no complete window is wrong. With --control no replica restarts.
"""

import threading
import time

import rig
from exports_rig import HOST, Export, Sampler, read
from routers_rig import CONTROL, Cluster

Export.frame = 500


def is_wrong(epoch):
    try:
        status, counted, truth, _ = read(cluster, sampler, [epoch])[0]
    except RuntimeError:  # It was refused.
        return False
    return status == "complete" and abs(counted - truth) > 25_000


def restart_replicas():
    names = [it for it in cluster.nodes if it.startswith("aggregator")]
    for name in names:
        cluster.processes[name].kill()
    for name in names:
        cluster.processes[name].wait()
        cluster.start(name)


with Cluster(collectors=2) as cluster:
    while time.time() % 60 > 25:
        time.sleep(0.2)
    sampler, began = Sampler(), int(time.time())
    exports = [Export(cluster, 9, n, address=f"127.0.0.{2 + n}") for n in (0, 1)]
    for tick, t in rig.ticks(51):
        if tick == 33 * 50 and not CONTROL:
            threading.Thread(target=restart_replicas).start()
        each = [sampler.take(HOST, 75) for _ in exports] if 8 <= t < 22 else [sampler.take(HOST, 150)] * 2
        for export, flows in zip(exports, each[::-1] if tick % 2 else each):
            export.add(flows)
            export.tick()
    blocked, wrong = cluster.blocked(), [second for second in range(6, 47) if is_wrong(began + second)]
rig.finish(not blocked and not wrong, f"blocked: {blocked}; seconds with a wrong complete window: {wrong}")
