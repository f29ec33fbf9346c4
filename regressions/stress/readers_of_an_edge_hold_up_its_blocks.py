"""A script with the read-only token has gone wrong, and asks an edge for its filters again and again on 1,500 connections.

The edge has 2,500 filters, within the default budget. Meanwhile another customer's host is flooded for four seconds, twice a second.

Right: some of the requests may be refused or wait, but every flood is blocked within 3 s.
RULES=20000 CLIENTS=100 in the environment gives a larger edge with fewer clients.
With --control the same clients ask a controller for its rules.
"""

import http.client
import multiprocessing
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from sizes_rig import (
    HEADER,
    OTHERS,
    Bystanders,
    Cluster,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
)

RULES, CLIENTS, SECONDS = int(os.environ.get("RULES", "2500")), int(os.environ.get("CLIENTS", "1500")), 20


def poll(address, path, token, until):
    while time.time() < until:
        connection = http.client.HTTPConnection(*address, timeout=30)
        try:
            while time.time() < until:
                connection.request("GET", "/api/v1" + path, None, {"Authorization": "Bearer " + token})
                connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            time.sleep(1)


def poll_on_all(*arguments):
    threads = [threading.Thread(target=poll, args=arguments) for _ in range(CLIENTS)]
    [it.start() for it in threads], [it.join() for it in threads]


private_network()
with Cluster(HEADER + OTHERS + "acme,20.0.0.0/16,100k,10G,100G\n", settings={"budget": max(3000, RULES * 6 // 5)}) as cluster:
    with ThreadPoolExecutor(16) as pool:
        block = lambda n: cluster.call("controller-0", "POST", "/rules", {"target": f"20.0.{n >> 8}.{n & 255}"})[0]
        if set(pool.map(block, range(RULES))) != {200}:
            broken("not all of the rules were made")
    floods, before = Bystanders(cluster, SECONDS), cluster.memory_mib("VmHWM")["enforcer"]
    sleep_until(floods.begin)
    name, path = ("controller-0", "/rules") if is_control() else ("enforcer-0", "/filters")
    token = cluster.cli("token", "--read-only").strip()
    multiprocessing.Process(target=poll_on_all, args=[cluster.address(name), path, token, time.time() + SECONDS], daemon=True).start()
    sleep_until(floods.end + 8)
    is_right, figures = floods.verdict()
    drops = sum(cluster.log(it).count('peer="enforcer-0" cause=it was silent') for it in cluster.role("controller"))
    finish(is_right, f"{figures}; controllers gave the edge up as silent {drops} times; its memory went from {before} to "
                     f"{cluster.memory_mib('VmHWM')['enforcer']} MiB")
