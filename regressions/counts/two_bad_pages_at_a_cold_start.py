#!/usr/bin/env python3
"""At a cold start, a disk is replaced while each of the other two replicas has one bad page, in a different minute.

Input: about 60 minutes are saved (made quickly, by moving every clock). One 4 KiB page of minutes.redb is zeroed on aggregator-0-1,
in the 25th minute, and one on aggregator-0-2, in the 13th. So every minute still has a sound copy on those two, and nearly all have two.
aggregator-0-0 gets an empty disk. All three are stopped meanwhile, since a debug build reads every page as it starts, and would mend itself at once.
Right (issue 23: "a damaged copy is refilled from a sound one, by itself"; B21): every minute is still served.
With --control the pages are left as they are. With --three no disk is replaced: aggregator-0-0 has a bad page too, in a third minute, which is read.
"""

import random
import shutil
import signal
import struct
import sys
import time

from counts_rig import CONTROL, Cluster, Router, broken, finish

ZSTD = b"\x28\xb5\x2f\xfd"

with Cluster("customer,prefix\nacme,198.18.0.0/16\n") as cluster:
    Router(cluster, lambda _: [(f"198.18.{random.randrange(256)}.{random.randrange(250)}", "udp", 1, 100) for _ in range(1500)])
    time.sleep(6)
    for _ in range(60):
        cluster.move_clocks(cluster.skew + 60)
        time.sleep(0.7)
    time.sleep(15)
    first, second, third = cluster.role("aggregator")
    last = int(cluster.now()) - 240

    def saved_minutes():
        points = cluster.must(f"/series/minutes?from={cluster.first_minute}&to={last}")["points"]
        return sorted(point["epoch"] for point in points if point["status"])

    def spoil(name, minute):
        """Zeroes the first page of the leaf that holds the minute itself, which has a compressed summary."""
        with open(cluster.data_dir(name) + "/minutes.redb", "r+b") as file:
            # A page that is no longer in use may hold an older copy.
            data, places = file.read(), []
            for at in range(0, len(data), 4096):
                kind, count = struct.unpack_from("<BxH", data, at)
                if kind == 1 and 0 < count < 100 and minute in struct.unpack_from(f"<{count}q", data, at + 4 + 4 * count):
                    places += [at] if data[at + 4 + 12 * count] == 2 and ZSTD in data[at:at + 4096] else []
            if not places:
                broken("the minute's page was not found")
            for at in [] if CONTROL else places:
                file.seek(at)
                file.write(bytes(4096))
        print(name, "has", len(places), "bad pages")

    before = saved_minutes()
    if len(before) < 45:
        broken(f"only {len(before)} minutes were saved")
    for name in (first, second, third):
        cluster.signal(name, signal.SIGTERM)
        cluster.processes[name].wait()
    spoil(second, before[24])
    spoil(third, before[12])
    if "--three" in sys.argv:
        spoil(first, before[30])
    else:
        shutil.rmtree(cluster.data_dir(first))
    for name in (first, second, third):
        cluster.start(name)
    for _ in range(24):
        cluster.get(f"/minutes/{before[30]}")
        time.sleep(0.5)
    for name in cluster.dead():
        cluster.start(name)
    cluster.wait_healthy(first, second, third, seconds=60)
    lost = sorted({*before} - {*saved_minutes()})
    for name in (first, second, third):
        print(name, cluster.metrics(name, "archive_saved"), [line[:200] for line in cluster.log(name).splitlines() if "damaged" in line][:3])
    print([cluster.get(f"/minutes/{minute}") for minute in lost[:1]])
finish(not lost, f"{len(lost)} of {len(before)} saved minutes are gone, and all three replicas answer 200")
