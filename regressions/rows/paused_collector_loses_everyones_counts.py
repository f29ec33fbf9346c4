"""The only collector is paused for 14 s. Half a second into the pause, one idle row of another customer is removed.

The router sends alpha ten records a second, which the collector's socket has room for. Alpha's row never changes.

Right: once the collector has resumed, every second of the pause has alpha's ten records.
With --control no row is removed.
"""

import time

from rows_rig import (
    Cluster,
    Counted,
    broken,
    change,
    finish,
    is_control,
    private_network,
    rows,
    sleep_until,
)

private_network()
with Cluster("customer,prefix,host_pps\nalpha,198.18.1.0/24,10M\nother,198.19.0.0/24,10M\nother,198.19.1.0/24,10M\n") as cluster:
    router, start = Counted(cluster, ["198.18.1.7"]), int(time.time()) + 9
    sleep_until(start)
    cluster.pause("collector-0")
    time.sleep(0.5)
    if not is_control():
        change(cluster, "DELETE", "other", "198.19.1.0/24")
    sleep_until(start + 14)
    cluster.resume("collector-0")
    time.sleep(15)
    seconds = range(start, start + 14)
    windows = [cluster.get(f"/windows/{epoch}?by=customer") for epoch in seconds]
    if None in windows:
        broken("a window was refused")
    counted, reasons = [rows(it).get("alpha", 0) for it in windows], {why["reason"] for it in windows for why in it["missing"]}
    finish(sum(counted) == router.total(seconds), f"alpha has {sum(counted)} of its {router.total(seconds)} records, by second {counted}; missing: {sorted(reasons)}")
