#!/usr/bin/env python3
"""A saved minute, once the disks of all three replicas have filled up, as disks of one size do.

Input: each replica's data folder is a 16 MB tmpfs. A minute is saved, and the three are filled. Once the next minute has
failed to be saved, the first is asked for five times a second for 40 s.
Right (the contract): "A full disk stops new saves, and alerts", and any running controller serves a saved minute "from any
replica that has it". So every answer is a 200.
With --control the disks are not filled. It makes its own mount namespace.
"""

import os
import random
import subprocess
import time

from counts_rig import CONTROL, Cluster, Router, finish, own_namespaces

own_namespaces("-m")
cluster = Cluster("customer,prefix\nacme,2001:db8::/32\n")
replicas = cluster.role("aggregator")
for name in replicas:
    os.makedirs(cluster.data_dir(name), exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", cluster.data_dir(name)], check=True)
with cluster:
    Router(cluster, lambda _: [(f"2001:db8:{random.randrange(60000):x}::1", "udp", random.randrange(1, 9), 500) for _ in range(500)])
    minute = cluster.first_minute
    cluster.saved(minute)
    time.sleep(2)
    for name in [] if CONTROL else replicas:
        subprocess.run(["cp", "/dev/zero", cluster.data_dir(name) + "/filler"], stderr=subprocess.DEVNULL)
    cluster.until(minute + 130)
    answers = []
    while cluster.now() < minute + 170:
        answers.append(cluster.get(f"/minutes/{minute}"))
        time.sleep(0.2)
    cluster.kill(*replicas)
    subprocess.run(["umount", *map(cluster.data_dir, replicas)])
refused = [answer for answer in answers if answer[0] != 200]
print(refused[:1])
finish(not refused, f"{len(refused)} of {len(answers)} requests for a minute that all three replicas hold were refused")
