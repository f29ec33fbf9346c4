"""A controller is restarted on its own disk, while 1,900 attacks go on. Each of its syncs takes 200 ms. With --all, all three are.

The edge drops the floods and posts that, so every attack has a record that grows.

Right: it is ready within 10 s.
With --control there are 20 attacks.
"""

import sys
import time

from history_rig import (
    Cluster,
    Drops,
    broken,
    finish,
    is_control,
    private_network,
    wait_for,
)
from load_rig import Traffic, record

HOSTS = [f"10.0.{n // 20}.{n % 20 + 1}" for n in range(20 if is_control() else 1900)]

private_network()
with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,10.0.0.0/16,20k,10G,100G\nother,192.168.0.0/24,1G,1G,1G\n", slow_disks=True) as cluster:
    traffic, controllers = Traffic(cluster, "192.168.0.1"), cluster.role("controller")[:3 if "--all" in sys.argv else 1]
    time.sleep(6)
    parts = [[record(host, samples=4) for host in HOSTS[n::4]] for n in range(4)]
    traffic.play("floods", lambda tick: parts[tick % 4])
    if not wait_for(lambda: len(cluster.filters() or {}) == len(HOSTS), 30, every=0.5):
        broken("the floods were not blocked")
    traffic.end("floods")
    Drops(cluster, "enforcer-0").rates.update({host + "/32": 100_000 for host in HOSTS})
    time.sleep(90)
    cluster.slow_syncs(200, *controllers)
    cluster.kill(*controllers)
    began = time.time()
    for name in controllers:
        cluster.start(name)
    wait_for(lambda: all(map(cluster.is_healthy, controllers)), 90, every=0.2)
    took = time.time() - began
    finish(took < 10, f"{len(controllers)} restarted, and ready after {took:.1f} s")
