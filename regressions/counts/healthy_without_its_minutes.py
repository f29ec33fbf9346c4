#!/usr/bin/env python3
"""Replicas whose disks are replaced one at a time, each after the last one's /healthz has answered 200.

Input: three minutes are saved. Each replica in turn is stopped and started on an empty data folder that has no room for the
minutes (a tmpfs of 1 MB). The next is touched only once /healthz answers 200, as docs/backup.md says.
Right (the contract: /healthz is "200 once it has caught up and serves"): a replica that could not refill does not answer 200,
so the work stops there, and the saved minute is still served.
With --control the new folders have room. It makes its own mount namespace.
"""

import os
import random
import shutil
import subprocess
import time

from counts_rig import CONTROL, Cluster, Router, finish, own_namespaces

own_namespaces("-m")
with Cluster("customer,prefix\nacme,2001:db8::/32\n") as cluster:
    flows = lambda _: [(f"2001:db8:{random.randrange(60000):x}::1", "udp", random.randrange(1, 99), random.randrange(60, 1400)) for _ in range(3000)]
    router, minute, replaced = Router(cluster, flows), cluster.first_minute, []
    before = cluster.saved(minute)
    cluster.until(minute + 190)  # its windows are gone by now
    for name in cluster.role("aggregator"):
        cluster.kill(name)
        shutil.rmtree(cluster.data_dir(name))
        os.mkdir(cluster.data_dir(name))
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={'64m' if CONTROL else '1m'}", "tmpfs", cluster.data_dir(name)], check=True)
        replaced.append(name)
        cluster.start(name)
        deadline = time.time() + 15
        while (code := cluster.ask(name, "/healthz")[0]) != 200 and time.time() < deadline:
            time.sleep(0.1)
        print(name, "/healthz", code, cluster.metrics(name, "archive_(saved|failing)"))
        if code != 200:
            break
        time.sleep(3)
    time.sleep(3)
    code, after = cluster.get(f"/minutes/{minute}")
    cluster.kill(*replaced)
    subprocess.run(["umount", *map(cluster.data_dir, replaced)])
is_kept = code == 200 and after["saved"] and after["total"] == before["total"]
finish(is_kept, f"after {len(replaced)} replacements the saved minute gives {code}" + ("" if is_kept else f" {after}"))
