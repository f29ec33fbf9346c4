"""A collector behind a busy flow cache is stopped with SIGTERM and started again, while every other node runs.

After a minute of light traffic, and for 30 s, the cache exports 25,000 flows a second that lasted 1 to 60 s, to random addresses in 128 rows of /12. It then falls
silent, and a second later the collector is restarted. So no datagram is sent while the collector is away.

Right: the minutes hold every packet that was exported, and the collector has nothing left that replicas have not acknowledged.
With --control all flows go to one of those rows.
"""

import multiprocessing
import random
import signal
import struct
import time

from sizes_rig import (
    HEADER,
    Cluster,
    Router,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
)

ROWS, FLOWS, SECONDS = 1 if is_control() else 128, 25_000, 30
START, END = b"\xfe\xedSTRT\xfe\xed", b"\xfe\xedENDS\xfe\xed"
FIELDS = [(8, 4), (12, 4), (152, 8), (153, 8), (4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]


def body():
    """The records of one datagram, and their packets after scaling."""
    samples = [random.randrange(2, 200) for _ in range(33)]
    flow = lambda n: (struct.pack("!II", random.getrandbits(32), (20 << 24) + random.randrange(ROWS << 20)) + START + END + struct.pack(
        "!BBHHIII", random.choice([6, 6, 17]), 0x10, random.randrange(1024, 65536), 443, n, n * random.randrange(60, 1500), 1000))
    return b"".join(map(flow, samples)), 1000 * sum(samples)


def export(cluster, sent):
    router, bodies, datagrams = Router(cluster, 1), [body() for _ in range(20_000)], 0
    began = time.time() + 64  # No flow begins before its router is heard.
    for tick in range(-6400, SECONDS * 100):
        sleep_until(began + tick / 100)
        if tick % 100 == 0:
            router.datagram(2, struct.pack("!HH", 300, len(FIELDS)) + b"".join(struct.pack("!HH", *it) for it in FIELDS))
        while datagrams < (tick + 6400) / 4 + FLOWS / 33 * max(0, tick) / 100:
            (records, packets), ms, datagrams = bodies[datagrams % len(bodies)], int(time.time() * 1000), datagrams + 1
            start = ms - (random.randrange(1000, 60_000) if tick >= 0 else 0)
            router.datagram(300, records.replace(START, start.to_bytes(8, "big")).replace(END, ms.to_bytes(8, "big")), 33)
            sent.value += packets


private_network()
cluster = Cluster(HEADER + "".join(f"c{n},{20 + n // 16}.{n % 16 * 16}.0.0/12,100M,10G,100G\n" for n in range(128)))
with open(cluster.dir + "/floodwall.toml", "a") as file:
    file.write('\n[[exporters.router]]\naddress = "127.1.0.2"\nactive_timeout_s = 60\n')
with cluster:
    time.sleep(2)
    first, sent = int(time.time()) // 60 * 60, multiprocessing.Value("q")
    (router := multiprocessing.Process(target=export, args=[cluster, sent], daemon=True)).start()
    router.join()
    time.sleep(1)
    if "short of processor time" in cluster.log("collector-0") or any(cluster.metrics("collector-0", "socket_drops").values()):
        broken("the collector did not keep up")
    cluster.signal("collector-0", signal.SIGTERM)
    cluster.processes["collector-0"].wait()
    cluster.start("collector-0")
    last = int(time.time())
    sleep_until(max(last + 30, last // 60 * 60 + 62))
    minutes = [cluster.call("controller-0", "GET", f"/minutes/{start}?limit=1", timeout=20) for start in range(first, last, 60)]
    if any(code != 200 for code, _ in minutes):
        broken(f"a minute is not answered: {[it for it in minutes if it[0] != 200]}")
    counted = sum(it["total"]["packets"] for _, it in minutes)
    stuck, given_up = (sum(cluster.metrics("collector-0", it).values()) for it in ("unacknowledged_bytes", "abandoned_deltas"))
    finish(counted == sent.value and stuck < 1e6,
           f"the minutes hold {counted / sent.value:.2%} of the exported packets; {time.time() - last:.0f} s after the restart, "
           f"{stuck / 1e6:.1f} MB are still unacknowledged, and {given_up:.0f} deltas are said to be given up")
