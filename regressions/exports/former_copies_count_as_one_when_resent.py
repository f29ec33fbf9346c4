"""Copies from two addresses, of a host at 0.75 of its limit. V is `format,format,options`.

filter: the second lacks every fourth record. loss: each loses 30% of its datagrams. parts: after 8 s each has records of its own.
never: they are parts from the start. late: they have records of their own for the first 8 s. resend: the router falls quiet and the replicas restart (live: it goes on).
Right: no block, and complete windows are within 15%. With --control there is no filter, loss or restart.
"""
import os
import random
import threading
import time

import rig
from exports_rig import HOST, Export, Sampler, ratio, read, warnings
from routers_rig import CONTROL, Cluster

V = os.environ.get("V", "9,9,parts,resend").split(",")
if CONTROL: V = [it for it in V if it not in ("filter", "loss", "resend")]
Export.frame = 500  # so that sFlow and NetFlow give one length
def read(cluster, sampler, epochs, read=read):
    def one(epoch):
        try: return read(cluster, sampler, [epoch])[0]
        except RuntimeError: return ("refused", 0, 0, [])
    return [one(it) for it in epochs]
with Cluster(collectors=2) as cluster:
    def fault():
        names = [it for it in cluster.nodes if "all" in V or it.startswith("aggregator")]
        [cluster.processes[name].terminate() for name in names]
        [cluster.processes[name].wait() for name in names]
        [cluster.start(name) for name in names]
    while "resend" in V and not 14 <= (time.time() + 30) % 60 <= 56: time.sleep(.2)
    sampler, began = Sampler(), int(time.time())
    exports = [Export(cluster, V[n] if V[n] == "sflow" else int(V[n]), 0 if "one" in V else n, address=f"127.0.0.{2 + n}") for n in (0, 1)]
    n, epochs, first = 0, range(began + 17, began + 27), []
    for tick, elapsed in rig.ticks(50 if "live" in V else 30):
        if tick == 1500 and "resend" in V: threading.Thread(target=lambda: (first.extend(read(cluster, sampler, epochs)), fault())).start()
        if "never" in V or "parts" in V and elapsed > 8 or "late" in V and elapsed < 8:
            each = [sampler.take(HOST, 75) for _ in exports]
            random.shuffle(each)
        else:
            flows = sampler.take(HOST, 150)
            each = [flows, [it for it in flows if (n := n + 1) % 4 or "filter" not in V]]
        for export, flows in zip(exports, each):
            export.is_cut = "loss" in V and tick > 0 and random.random() < .3
            export.add(flows)
            export.tick()
    if "live" not in V:
        first = read(cluster, sampler, epochs)
        if "resend" in V:
            time.sleep(1); fault(); time.sleep(20)
    rows, blocked, warned = read(cluster, sampler, epochs), cluster.blocked(), warnings(cluster)
wrong = ratio(rows)[0] and abs(ratio(rows)[1] - 1) > .15
rig.finish(not blocked and not wrong, f"blocked {blocked}; (complete, ratio) before {ratio(first)}, after {ratio(rows)}; {[it[:3] for it in rows]}; {[w[:60] for w in warned]}")
