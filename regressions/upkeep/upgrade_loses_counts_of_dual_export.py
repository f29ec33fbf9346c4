"""An upgrade loses counts of routers that export twice, and denies complete windows for a moment.

Input: six routers each send 200 records a second to two of three collectors. The healthy cluster changes to another build five times,
while a client keeps reading a complete window from just before.
Right: the saved minutes add up to what was sent, and no answer says that such a window does not exist before it comes back.
With --control each router has one collector.
"""

import random
import threading
import types

import load_rig
from machines_rig import *


def export(number):
    router, due = load_rig.Router(cluster, number), time.time()
    names = [f"collector-{it % 3}" for it in range(number, number + (1 if CONTROL else 2))]
    paths, send = [(host, int(port)) for host, port in (cluster.nodes[it]["flows"].split(":") for it in names)], router.socket.sendto
    router.socket = types.SimpleNamespace(sendto=lambda datagram, _: [send(datagram, it) for it in paths])
    while True:
        network = networks[-1]
        sent[number] += 2 * (network == networks[0])
        router.send([record(f"{network}.{random.randrange(1, 255)}", "tcp", source=0xCB000000 + random.randrange(1 << 16)) for _ in range(2)])
        time.sleep(max(0, (due := max(due + 0.01, time.time() - 0.03)) - time.time()))


def upgrade():
    """Whether a window was denied, and then came back."""
    epoch, codes = int(time.time()) - 6, []
    cluster.install()
    (change := threading.Thread(target=cluster.must, args=["upgrade"])).start()
    ends = time.time() + 14
    while change.is_alive() or time.time() < ends:
        codes.append(cluster.ask("controller-0", f"/api/v1/windows/{epoch}", timeout=2)[0])
        time.sleep(0.02)
    return 404 in codes and codes[-1] == 200


with Machines(collectors=3, shards=2) as cluster:
    began, networks, sent = time.time(), ["198.18.200"], [0] * 6
    [threading.Thread(target=export, args=[it], daemon=True).start() for it in range(6)]
    time.sleep(14)
    denials = sum(upgrade() for _ in range(5))
    networks.append("192.0.2")  # nobody's
    saved = lambda epoch: need(lambda: (it := cluster.api(f"/minutes/{epoch}?limit=0")).get("saved") and it, 150, "a saved minute")
    minutes = [saved(epoch) for epoch in range(int(began) // 60 * 60, int(time.time()) + 2, 60)]
    counted = sum(it["total"]["records"] for it in minutes)
    print(*{f"{minute['epoch']} {it['name']}: {it['reason']}" for minute in minutes for it in minute["missing"]}, sep="\n")
    finish(counted == sum(sent) and not denials, f"the saved minutes have {counted} of {sum(sent)} records, and {denials} windows were denied")
