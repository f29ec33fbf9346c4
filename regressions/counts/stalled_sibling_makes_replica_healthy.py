#!/usr/bin/env python3
"""Replicas whose disks are replaced one at a time, each after the last one's /healthz, while the third is away for a moment.

Input: about 120 minutes are saved (made quickly, by moving every clock on by a minute at a time). Each replica in turn is stopped and
started on an empty data folder, and the next is touched only once /healthz answers 200, as docs/backup.md says. A sync on the new
disks takes 0.1 s, which stands for the hours that a real month takes to copy. As the second replica starts, the third is paused until
the second answers 200, or for 30 s.
Right (the contract: /healthz is "200 once it has caught up and serves"; a saved minute is "deleted only by age"): afterwards
every minute that was saved is still served.
With --control the third replica is not paused. It needs `cc`.
"""

import os
import shutil
import signal
import subprocess
import time

from counts_rig import CONTROL, Cluster, broken, finish

with Cluster("customer,prefix\nacme,198.18.0.0/16\n", slow_disks=True) as cluster:
    def saved_minutes():
        points = cluster.must(f"/series/minutes?from={cluster.first_minute}&to={last}")["points"]
        return {point["epoch"] for point in points if point["status"]}

    def held():
        return [cluster.metrics(name, "archive_saved").get("floodwall_archive_saved_minutes") for name in replicas]

    for _ in range(120):
        cluster.move_clocks(cluster.skew + 60)
        time.sleep(0.6)
    time.sleep(20)
    replicas, last = cluster.role("aggregator"), int(cluster.now()) - 300
    before = saved_minutes()
    if len(before) < 50:
        broken(f"only {len(before)} minutes were saved")
    if not cluster.must(f"/minutes/{min(before)}")["saved"]:
        broken("the first minute is not saved")
    for name in replicas:
        cluster.kill(name)
        shutil.rmtree(cluster.data_dir(name))
        cluster.slow_syncs(100, name)
        is_stalling = name == replicas[1] and not CONTROL
        if is_stalling:
            cluster.signal(replicas[2], signal.SIGSTOP)
        env = {**os.environ, **cluster.env, "SLOW_SYNC_FILE": f"{cluster.root}/{name}.sync-ms"}
        with open(f"{cluster.root}/{name}.log", "a") as log:
            cluster.processes[name] = subprocess.Popen([cluster.binary, "run", cluster.dir, name], stdout=log, stderr=log, env=env)
        if is_stalling:
            since = time.time()
            while cluster.ask(name, "/healthz")[0] != 200 and time.time() < since + 30:
                time.sleep(0.1)
            print(f"the third replica was paused for {time.time() - since:.0f} s")
            cluster.signal(replicas[2], signal.SIGCONT)
        cluster.wait_healthy(name, seconds=90)
        print(name, "answers 200, and the replicas hold", held(), "minutes")
    cluster.slow_syncs(0, *replicas)
    time.sleep(10)
    lost = sorted(before - saved_minutes())
    print([cluster.get(f"/minutes/{minute}") for minute in lost[:1]])
finish(not lost, f"{len(lost)} of {len(before)} saved minutes are gone")
