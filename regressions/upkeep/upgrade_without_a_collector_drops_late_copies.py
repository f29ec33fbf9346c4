"""A router holds its flows for 20 s, and exports to two collectors. Another exports at once, to collector-1 alone.
collector-1 is stopped in good order, and `upgrade --without collector-1` follows. collector-0 hears every record of the first router.

Right: the saved minutes have all of that router's records, less at most two seconds'.
With --control the collector is stopped just the same, and there is no upgrade.
"""

import random
import threading
import time

import load_rig
from machines_rig import CONTROL, Machines, Traffic, finish, need, record, say

sent, networks = [0], ["198.18.1"]


def export():
    router, due = load_rig.Router(cluster, 0), time.time()
    host, port = cluster.nodes["collector-1"]["flows"].split(":")
    router.copy_to = (host, int(port))
    while True:
        network = networks[-1]
        sent[0] += 2 * (network == "198.18.2")
        router.send([record(f"{network}.{random.randrange(1, 255)}", "tcp", source=0xCB000000 + random.randrange(1 << 16)) for _ in range(2)], lag=20)
        time.sleep(max(0, (due := max(due + 0.01, time.time() - 0.03)) - time.time()))


with Machines("customer,prefix,host_pps\nearly,198.18.1.0/24,10M\nacme,198.18.2.0/24,10M\nbolt,198.19.0.0/16,10M\n", collectors=2) as cluster:
    threading.Thread(target=export, daemon=True).start()
    Traffic(cluster, "198.19.0.1", 1, 1)
    time.sleep(35)
    began = time.time()
    networks.append("198.18.2")
    time.sleep(10)
    cluster.stop("collector-1")
    if not CONTROL:
        cluster.install()
        say(cluster.must("upgrade", "--without", "collector-1"))
    time.sleep(max(0, began + 40 - time.time()))
    networks.append("198.18.1")
    starts = range(int(began - 21) // 60 * 60, int(time.time()) - 19, 60)
    minutes = [need(lambda: (it := cluster.api(f"/minutes/{at}?by=customer")).get("saved") and it, 150, "a saved minute") for at in starts]
    counted = sum(row["records"] for it in minutes for row in it["rows"] if row["key"] == "acme")
    finish(counted >= sent[0] - 400, f"the saved minutes have {counted} of the {sent[0]} records that collector-0 heard")
