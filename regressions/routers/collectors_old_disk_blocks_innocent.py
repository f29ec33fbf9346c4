"""A collector that comes back with an old copy of its disk must not cause a false block or a wrong complete window.

Input: an IPFIX router that announces its rate in options every 10 s, as the manual asks. The collector's folder is copied
while it is stopped. The router then goes from 1 in 4,000 to 1 in 1,000 with no traffic to the host, and the collector hears that
twice. Then a host gets half its limit. The collector is stopped and started on the old copy (docs/backup.md: "An old copy
of the folder is safe too").
Right: no rule, and 100,000 packets in every complete window.
With --control the collector is started on an empty folder.
"""

import shutil
import signal
import threading
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER

with routers_rig.Cluster() as cluster:
    router, now = rig.Templated(10), {"rate": 4000, "host": 0, "announced": 0, "is_over": False}

    def export():
        for tick, _ in rig.ticks(300, within=0.2):
            if now["is_over"]:
                return
            if tick % 500 == 0:
                cluster.send(router, router.datagram(router.template(), router.rate(now["rate"])))
                now["announced"] += 1
            flows = [router.flow(OTHER, 1)] * (tick % 5 == 0) + [router.flow(HOST, 1, more={7: 1024 + tick + n}) for n in range(now["host"])]
            cluster.send(router, router.datagram(router.data(flows or [router.flow("192.0.2.9", 1)])))

    def next_announcement():
        before = now["announced"]
        while now["announced"] == before:
            time.sleep(0.05)

    def restart(between):
        cluster.signal("collector-0", signal.SIGTERM)
        cluster.processes["collector-0"].wait()
        between()
        cluster.start("collector-0")

    folder, copy = cluster.nodes["collector-0"]["data_dir"], cluster.root + "/copy"
    threading.Thread(target=export, daemon=True).start()
    time.sleep(4)
    restart(lambda: shutil.copytree(folder, copy))
    now["rate"] = 1000
    next_announcement()
    now["host"] = 2
    next_announcement()
    if cluster.blocked():
        rig.broken("blocked before the restore")
    restart(lambda: (shutil.rmtree(folder), CONTROL or shutil.copytree(copy, folder)))
    began = int(time.time())
    time.sleep(18)
    counts, blocked, now["is_over"] = cluster.counts(range(began, began + 13)), cluster.blocked(), True
is_exact = all(90_000 <= packets <= 110_000 for status, packets, _ in counts if status == "complete")
rig.finish(is_exact and not blocked, f"100,000 packets a second, half the limit, read as {routers_rig.summary(counts)}; blocked: {blocked}")
