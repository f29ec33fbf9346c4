"""An IPFIX router that restarts on the same port is called silent while it exports, and its windows stay partial.

Input: one softflowd at 1 in 5 exports IPFIX through `nfcapd -R`, so its port stays. It carries a steady host, and is restarted after
20 s with the same settings. A flood comes 4 s later. With --control it exports straight to the collector, and so from a new port.
Right: from 20 s after the restart, windows are complete (C7), and `status` calls no router silent.
"""

from relay_rig import *

own_links()
with Cluster(CUSTOMERS) as cluster:
    to = cluster.nodes["collector-0"]["flows"] if CONTROL else repeater(cluster)
    wire = softflowd(cluster, 0, to, "-v 10")
    time.sleep(2)
    for _ in rig.ticks(20):
        show(wire, "198.18.0.1")
    cluster.others[-1].terminate()
    cluster.others[-1].wait()
    softflowd(cluster, 0, to, "-v 10")
    began = int(time.time())
    for _, elapsed in rig.ticks(42):
        show(wire, "198.18.0.1", "198.18.2.1" if 4 <= elapsed < 7 else None)
    windows = [cluster.api(f"/windows/{epoch}") for epoch in range(began + 20, began + 35)]
    complete = sum(it["status"] == "complete" for it in windows)
    finish(complete > 10, f"{complete} of 15 windows are complete; the last lacks {windows[-1]['missing']}; status: {problems(cluster)}")
