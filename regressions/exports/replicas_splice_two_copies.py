"""Complete windows must add up to what was sent, whichever copy of a router's export each replica has counted.

Input: four routers send 2,000 records a second each to two collectors, and the second path is 10 ms slower. For 50 s, one replica
at a time is cut off from one collector for 2.5 s.
Right: where all windows are complete, their sum is exactly what each router sent. It shows in most runs.
With --control, nothing is cut.
"""

import random
import threading
import time

import history_rig as rig
import load

ROUTERS, PER_TICK, TICK, SECONDS = 4, 20, 0.01, 55
SHAPE, NOBODY = ("udp", 40000, 443, 0, 100), "198.19.240.7"


class UnequalPaths(load.Router):
    def __init__(self, cluster: rig.Cluster, number: int) -> None:
        super().__init__(cluster, number, (("ipfix", "v9")[number % 2], [0, 1]))
        self.held: list[bytes] = []
        self.sent = 0

    def emit(self, datagram: bytes) -> None:
        path, to = self.paths[0]
        path.sendto(datagram, to)
        self.held.append(datagram)

    def tick(self, is_on: bool) -> None:
        path, to = self.paths[1]
        while self.held:
            path.sendto(self.held.pop(0), to)
        host = f"198.18.{self.number}.9" if is_on else NOBODY
        ends = sorted(time.time() - random.random() * TICK for _ in range(PER_TICK))
        self.send([(f"203.0.113.{random.randrange(1, 255)}", host, 1, SHAPE) for _ in ends], ends=ends)
        self.sent += PER_TICK * is_on


def play(routers: list[UnequalPaths], start: int) -> None:
    due = time.time()
    while True:
        for router in routers:
            router.tick(start < time.time() < start + SECONDS)
        due = max(due + TICK, time.time() - 2 * TICK)
        rig.sleep_until(due)


rig.private_network()
rows = "".join(f"c{n},198.18.{n}.0/24,1G,1G,1G\n" for n in range(ROUTERS))
with rig.Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\n" + rows, collectors=2) as cluster:
    routers, start = [UnequalPaths(cluster, n) for n in range(ROUTERS)], int(time.time()) + 14
    threading.Thread(target=play, args=(routers, start), daemon=True).start()
    for turn in range(0 if rig.is_control() else 10):
        rig.sleep_until(start + 1 + 5 * turn)
        cut = cluster.cut([cluster.role("aggregator")[turn % 3]], [f"collector-{turn // 3 % 2}"])
        time.sleep(2.5)
        cluster.heal(cut)
    rig.sleep_until(start + SECONDS + 10)
    windows = [cluster.get(f"/windows/{epoch}?by=customer") for epoch in range(start - 1, start + SECONDS + 2)]
    if not all(window and window["status"] == "complete" for window in windows):
        rig.broken("not every window is complete")
    errors = [sum(row["records"] for it in windows for row in it["rows"] if row["key"] == f"c{n}") - router.sent for n, router in enumerate(routers)]
    rig.finish(not any(errors), f"the sums of complete windows are off by {errors} records, of {routers[0].sent} a router")
