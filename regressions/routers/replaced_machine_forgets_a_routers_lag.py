"""A collector that lost its disk must get its routers' waits back from the replicas that have them.

Input: a router sends a flow's record every 20 s, and announces no timeout. A machine with the collector and one replica dies, and
both return on empty disks. The other two replicas are 1 s slower to answer the collector than the one beside it.
Right: no window is called complete while it lacks that flow. In the control the replica does not restart.
"""

import time

from cache_rig import Cache
from history_rig import (
    Cluster,
    finish,
    is_control,
    private_network,
    sleep_until,
    wait_for,
)

private_network()
with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,2M,10M,20M\n") as cluster:
    cache = Cache(cluster, 20, announces=False)
    time.sleep(8)
    began = cache.flood("198.18.1.2")
    lost, far = ["collector-0"] + ["aggregator-0-0"] * (not is_control()), ["aggregator-0-1", "aggregator-0-2"]
    sleep_until(began + 61)
    cluster.kill(*lost)
    for name in lost:
        cluster.change_disk(name, "empty")
    for name in lost[1:]:
        cluster.start(name)
        wait_for(lambda: cluster.is_healthy(name), 10)
    [cluster.pause(name) for name in far]
    cluster.start("collector-0")
    time.sleep(1)
    [cluster.resume(name) for name in far]
    sleep_until(began + 79)
    windows = [cluster.get(f"/windows/{int(began) + n}?by=host") for n in range(62, 78)]
    print([(window["status"], window["total"]["packets"]) for window in windows])
low = [window["total"]["packets"] for window in windows if window["status"] == "complete" and window["total"]["packets"] < 700_000]
finish(not low, f"{len(low)} complete windows are low" + (f": {max(low)} packets at most, of 850,000" if low else ""))
