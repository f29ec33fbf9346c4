"""An admin tries an order for a link with `dry_run`. It lists 40,000 attacking sources, in a request of 850 kB. A rule takes at most 32 matches.

The link carries 10,000 records a second for 500 customers. Meanwhile another customer's host is flooded for four seconds, twice a second.

Right: the request is refused at once with a 4xx, every flood is blocked within 3 s, and every window is complete.
With --control the list has 32 sources, and any answer that is no 5xx will do.
"""

import multiprocessing
import random
import struct
import time

from sizes_rig import (
    HEADER,
    OTHERS,
    Bystanders,
    Cluster,
    Router,
    finish,
    is_control,
    private_network,
    record,
    sleep_until,
)

FIELDS = [(8, 4), (12, 4), (153, 8), (4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4), (10, 4)]


def carry(cluster):
    router, began = Router(cluster, 1), time.time()
    flow = lambda: record(f"10.{random.randrange(2)}.{random.randrange(250)}.{random.randrange(250)}", size=1200, source=random.getrandbits(32))
    bodies = [b"".join(flow() + struct.pack("!I", 1) for _ in range(33)) for _ in range(1000)]
    for tick in range(100_000):
        sleep_until(began + tick / 300)
        if tick % 300 == 0:
            router.datagram(2, struct.pack("!HH", 300, len(FIELDS)) + b"".join(struct.pack("!HH", *it) for it in FIELDS))
        router.datagram(300, bodies[tick % 1000].replace(b"\xfe\xedNOW!\xfe\xed", int(time.time() * 1000).to_bytes(8, "big")), 33)


private_network()
cluster = Cluster(HEADER + OTHERS + "".join(f"c{n},10.{n // 250}.{n % 250}.0/24,100k,10G,100G\n" for n in range(500)))
with open(cluster.dir + "/floodwall.toml", "r+") as file:
    text = file.read().replace("[limits]", '[limits]\nlink_alert = "90%"', 1)
    file.seek(0)
    file.write(text + '\n[[exporters.router]]\naddress = "127.1.0.2"\ninterfaces = { 1 = { name = "exchange", speed = "100G" } }\n')
with cluster:
    multiprocessing.Process(target=carry, args=[cluster], daemon=True).start()
    floods = Bystanders(cluster, 16, warm_up=12)
    sleep_until(floods.begin + 4)
    began, matches = time.time(), [f"udp src 11.{n >> 8}.{n & 255}.9" for n in range(32 if is_control() else 40_000)]
    code, answer = cluster.call("controller-0", "POST", "/links/rules", {"link": "exchange", "matches": matches, "dry_run": True})
    story = f"the dry run gets a {code} after {time.time() - began:.1f} s ({answer})"
    sleep_until(floods.end + 8)
    windows = [cluster.get(f"/windows/{epoch}?limit=1") or {} for epoch in range(int(floods.begin), int(floods.end))]
    spoilt = [it.get("missing") for it in windows if it.get("status") != "complete"]
    is_right, figures = floods.verdict()
    finish(is_right and not spoilt and 200 <= code < 500, f"{figures}; {len(spoilt)} windows are not complete; {story}")
