"""A router that never carried a flood must not hold its alert for its timeout.

Input: an alert-only row, and two routers at one collector. A prompt one carries a flood for 5 s. The other announces an active timeout
of 1,800 s, Cisco's default, and carries only another host's traffic. No fault.
Right: the alert ends about a minute after the flood. In the control the second router announces no timeout.
"""

import time

from cache_rig import Cache
from load_rig import Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish, took, wait_for

with Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,200k,yes\n") as cluster:
    Cache(cluster, 1800, announces=not CONTROL)
    traffic = Traffic(cluster, "198.18.201.1", 1)
    time.sleep(10)
    traffic.play("flood", [record("198.18.0.7", samples=8)])
    time.sleep(5)
    traffic.end("flood")
    over = time.time()
    if not cluster.alerts():
        broken("the flood got no alert")
    gone = wait_for(lambda: not cluster.alerts(), 100, 0.5) and time.time() - over
    print(cluster.cli("rules"))
finish(gone is not None and gone <= 75, f"the alert ended {took(gone, 100)}")
