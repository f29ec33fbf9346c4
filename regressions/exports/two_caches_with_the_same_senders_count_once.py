"""Real routers whose flow caches hold the same senders, with other packet counts, must add up.

Input: trios of IPFIX routers, with addresses and sequence numbers of their own. Forty senders reach one host through all three
routers of a trio. Each router scans its cache once a second, in the order of the flows' keys, and exports each flow with its own,
random count of packets. The senders bring 0.5 times the limit, and 6 s later 2.2 times, a third of it through each router.
One trio stamps whole seconds, and one cuts its flows at the scan, in milliseconds. A third is NetFlow v5.
Right: every host is blocked, and no complete window is low.
With --control each router has other senders.
"""

import random
import socket
import struct
import time

from formats_rig import (
    CUSTOMERS,
    FIELDS,
    Cluster,
    Player,
    Router,
    _set,
    finish,
    is_control,
    stranger,
)

KINDS = ["seconds", "ms", "v5"]
HOSTS = [f"198.18.{n}.1" for n in range(len(KINDS))]
ONSET = 12


def scan(router, kind, host, senders, now, is_flood):
    counts = [0] * len(senders)
    for _ in range(70 if is_flood else 0):
        counts[random.randrange(len(senders))] += 1
    counts = [3 * it + random.randrange(1, 4 if is_flood else 3) for it in counts]
    flows = [(socket.inet_aton(it) + socket.inet_aton(host), count) for it, count in zip(senders, counts)]
    for some in flows[:20], flows[20:]:
        if kind == "v5":
            up = int((now - router.boot) * 1000)
            body = b"".join(ends + struct.pack("!IHHIIIIHHBBBB8x", 0, 1, 2, n, 100 * n, up - 1000, up, 123, 9999, 0, 0, 17, 0) for ends, n in some)
        else:
            times = struct.pack("!II", int(now) - 1, int(now) - 1) if kind == "seconds" else struct.pack("!QQ", int(now * 1000) - 1000, int(now * 1000))
            body = _set(257, b"".join(ends + struct.pack("!IIIHHB", 1, n, 100 * n, 123, 9999, 17) + times for ends, n in some))
        router.emit(body, len(some), len(some), now)
    return sum(counts)


with Cluster(CUSTOMERS.replace("100k", "395k"), collectors=2) as cluster:
    trios = [[Router(cluster, "v5" if kind == "v5" else "ipfix", 3 * n + side, side % 2) for side in range(3)] for n, kind in enumerate(KINDS)]
    lists = [[sorted(stranger() for _ in range(40)) for _ in range(3)] for _ in KINDS]
    last = [0]

    def tick(player, age, now):
        is_scan, last[0] = int(now) != last[0], int(now)
        for n, (kind, trio) in enumerate(zip(KINDS, trios)):
            for side, router in enumerate(trio):
                router.send(player.usual(100 + 3 * n + side, 50), now)
                if is_scan and kind != "v5":
                    fields = FIELDS + ([(150, 4), (151, 4)] if kind == "seconds" else [(152, 8), (153, 8)])
                    router.emit(_set(2, struct.pack("!HH", 257, len(fields)) + b"".join(struct.pack("!HH", *it) for it in fields)), 1, 0, now)
                if is_scan and age >= ONSET - 6:
                    player.truth[int(now) - 1, HOSTS[n]] += scan(router, kind, HOSTS[n], lists[n][side * is_control()], now, age >= ONSET)

    player = Player(tick, 26)
    player.wait(0.5)
    time.sleep(3)
    delays, windows = player.delays(cluster, dict.fromkeys(HOSTS, ONSET)), player.windows(cluster, HOSTS, ONSET + 3, 22)
    print(delays, player.worst_lag, *windows, sep="\n")
    low = sum(status == "complete" and any(got < 0.8 * true for got, true in rows) for status, rows in windows)
    missed = [kind for kind, host in zip(KINDS, HOSTS) if delays[host] is None]
    finish(not missed and not low, f"floods that passed for 14 s: {missed}; {low} complete windows are low")
