#!/usr/bin/env python3
"""A saved minute's hosts, after the cluster has been restored with no controller's backup (docs/backup.md).

Input: two hosts of acme's 198.18.0.0/16 get all the traffic of a minute, which is saved. A reload then splits the row in two.
Every node is stopped, the controllers' data folders are emptied, and every node is started: the files become plan 1.
Right (the contract: a saved minute "never changes", and a heavy hitter is always listed): `/minutes/EPOCH?by=host` has the
same rows as before.
With --control the controllers keep their data folders.
"""

import shutil

from counts_rig import CONTROL, Cluster, Router, finish

with Cluster("customer,prefix\nacme,198.18.0.0/16\n") as cluster:
    router, minute = Router(cluster, lambda _: [("198.18.0.7", "udp", 10, 100), ("198.18.200.7", "udp", 5, 100)]), cluster.first_minute
    cluster.saved(minute)
    cluster.reload("customer,prefix\nacme,198.18.0.0/17\nacme,198.18.128.0/17\n")
    before = cluster.must(f"/minutes/{minute}?by=host")
    cluster.kill(*cluster.nodes)
    for name in [] if CONTROL else cluster.role("controller"):
        shutil.rmtree(cluster.data_dir(name))
    cluster.declare_restore()
    for name in cluster.nodes:
        cluster.start(name)
    cluster.wait_ready()
    cluster.until(cluster.now() + 8)
    after = cluster.must(f"/minutes/{minute}?by=host")
print("before:", before)
print("after: ", after)
finish(after["rows"] == before["rows"] and after["saved"], f"the saved minute had {len(before['rows'])} heavy hitters, and now has {len(after['rows'])}")
