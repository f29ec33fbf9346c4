"""A controller that finds its attack records damaged while its disk is full must refill them once there is room.

Input: a flood gets a rule, which is withdrawn. controller-2 is stopped, its disk (a tmpfs) is filled, and a bit of its attacks.redb is flipped.
It is started, and 12 s later the filler is deleted. It makes its own mount namespace.
Right (docs/backup.md; A1): within 40 s its /healthz answers 200, and it is no longer `unheard`.
With --control the filler is deleted before the start.
"""

import os
import re
import signal
import subprocess
import time

from counts_rig import CONTROL, Cluster, Router, finish, own_namespaces

NAME = "controller-2"
own_namespaces("-m")
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n")
folder = cluster.data_dir(NAME)
os.makedirs(folder, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", folder], check=True)
with cluster:
    flows = []
    Router(cluster, lambda _: flows)
    time.sleep(7)
    flows += [("198.18.0.7", "udp", 10, 100)] * 50
    time.sleep(4)
    flows.clear()
    time.sleep(2)
    rule = cluster.must("/rules")["rules"][0]["id"]
    cluster.ask("controller-0", f"/api/v1/rules/{rule}", method="DELETE")
    time.sleep(12)
    cluster.signal(NAME, signal.SIGTERM)
    cluster.processes[NAME].wait()
    subprocess.run(f"cat /dev/zero > {folder}/filler", shell=True, stderr=subprocess.DEVNULL)
    with open(folder + "/attacks.redb", "r+b", buffering=0) as file:
        for found in re.finditer(b"acme", file.read()):  # pages that are no longer in use hold older copies
            file.seek(found.start())
            file.write(b"acmd")
    if CONTROL:
        os.truncate(folder + "/filler", 0)
    cluster.start(NAME)
    time.sleep(12)
    os.remove(folder + "/filler")
    deadline = time.time() + 40
    while (code := cluster.ask(NAME, "/healthz")[0]) != 200 and time.time() < deadline:
        time.sleep(0.5)
    unheard, log = cluster.must("/attacks/" + rule)["unheard"], cluster.log(NAME).splitlines()
    cluster.kill(NAME)
    subprocess.run(["umount", folder])
finish(code == 200 and not unheard, f"/healthz gives {code}, unheard: {unheard}; its log has {len(log)} lines, and ends: {log[-1][:200]}")
