"""A router exports to two collectors. Both are cut off from the shard for 25 s, and after 20 s the operator restarts the three replicas in good order.

The collectors run throughout, and keep every count. The router sends 200 records a second.

Right: the minute is saved with all its records, less at most two seconds'.
With --control the replicas are killed, and not stopped in good order.
"""

import signal
import time

from rows_rig import (
    Cluster,
    Counted,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
    wait_for,
)

private_network()
with Cluster("customer,prefix,host_pps\nalpha,198.18.1.0/24,10M\n", collectors=2) as cluster:
    router, replicas = Counted(cluster, [f"198.18.1.{n}" for n in range(1, 21)]), cluster.role("aggregator")
    host, port = cluster.nodes["collector-1"]["flows"].split(":")
    router.router.copy_to = (host, int(port))
    start = int(time.time()) + 18
    start += max(0, 60 - start % 60) if start % 60 > 32 else 0
    minute = start // 60 * 60
    sleep_until(start)
    if (cluster.get(f"/windows/{start - 5}") or {}).get("status") != "complete":
        broken("the copies were not recognised in time")
    cluster.cut(cluster.role("collector"), replicas)
    sleep_until(start + 20)
    for name in replicas:
        cluster.signal(name, signal.SIGKILL if is_control() else signal.SIGTERM)
    for name in replicas:
        cluster.processes[name].wait()
    for name in replicas:
        cluster.start(name)
    sleep_until(start + 25)
    cluster.heal()
    time.sleep(15)
    print([(it or {}).get("total", {}).get("records") for it in (cluster.get(f"/windows/{n}") for n in range(start - 3, start + 30))])
    if not wait_for(lambda: (cluster.get(f"/minutes/{minute}") or {}).get("saved"), 150, 1):
        broken("the minute was not saved")
    saved, sent = cluster.get(f"/minutes/{minute}"), router.total(range(minute, minute + 60))
    finish(saved["total"]["records"] >= sent - 400, f"the minute is saved as {saved['status']}, with {saved['total']['records']} of its {sent} records")
