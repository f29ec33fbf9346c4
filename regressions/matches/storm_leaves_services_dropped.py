"""When many floods begin together behind routers that do not export their drops, their services are dropped for good.

Input: HOSTS hosts (1,500) each have a QUIC service at 0.4 times a limit that is worth 25 samples a second. All get a flood of longer packets
at once, at four times the limit, on the same port. The router leaves out of its export what the edge drops. There is no fault.
Right: after 15 s every flood is stopped, and at most 1 in 100 services is dropped. With EXPORTED=1 the router exports its drops.
With --control there are 300 hosts.
"""

import ipaddress
import os
import random
import threading
import time

import history_rig as rig
from collateral import SERVICES, flow
from load_rig import Cluster, Router, record
from stream_rig import hits, sample

HOSTS, ONSET, dice = 300 if rig.is_control() else int(os.environ.get("HOSTS", "1500")), 16, random.Random(1)
FLOOD = ("udp", 40000, 443, 0, 1200)
hosts = [ipaddress.ip_address("198.18.0.9") + 256 * (n % 250) + n // 250 for n in range(HOSTS)]
shapes = [flow(dice, SERVICES["quic"])[0] for _ in range(10)]
usual = [[sample(host, flow(dice, SERVICES["quic"])[0]) for _ in range(128)] for host in hosts]
floods = [[sample(host, flow(dice, ("udp", 0, 443, 0, 1100, 1300))[0]) for _ in range(128)] for host in hosts]
dropped, known = [(False, False)] * HOSTS, [None] * HOSTS


def watch():
    targets = [f"{host}/32" for host in hosts]
    while True:
        filters = cluster.filters() or {}
        for n, target in enumerate(targets):
            if target in filters and (matches := filters[target]["matches"]) != known[n]:
                known[n] = matches
                dropped[n] = any(hits(it, FLOOD) for it in matches), sum(any(hits(it, shape) for it in matches) for shape in shapes) > 5
        time.sleep(0.05)


with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,25k,100M,10G\n") as cluster:
    router, began, lag, story = Router(cluster), time.time(), 0, []
    threading.Thread(target=watch, daemon=True).start()
    for tick in range(50 * (ONSET + 15)):
        lag = max(lag, time.time() - began - tick / 50)
        rig.sleep_until(began + tick / 50)
        records = [record("198.18.255.1")]
        for n in range(HOSTS):
            no_flood, no_service = (False, False) if os.environ.get("EXPORTED") else dropped[n]
            if (tick + n) % 5 == 0 and not no_service:
                records.append(usual[n][tick // 5 % 128])
            if tick >= 50 * ONSET and not no_flood:
                records += floods[n][tick % 64 * 2:][:2]
        router.send(records)
        if tick > 50 * ONSET and tick % 50 == 0:
            story.append(sum(it[1] for it in dropped))
stopped, harmed = (sum(it[k] for it in dropped) for k in (0, 1))
print(f"services dropped in each second: {story}; the router was up to {lag:.2f} s late")
rig.finish(stopped == HOSTS and harmed <= HOSTS / 100, f"{stopped} of {HOSTS} floods are stopped, and {harmed} services are dropped, 15 s after the onset")
