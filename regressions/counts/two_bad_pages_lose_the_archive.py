#!/usr/bin/env python3
"""A disk is replaced while each of the other two replicas has one bad page, in a different minute.

Input: about 60 minutes are saved (made quickly, by moving every clock). One 4 KiB page of minutes.redb is zeroed on aggregator-0-1,
in the 25th minute, and one on aggregator-0-2, in the 13th. Each is restarted for that, and answers 200. So every minute still has
a sound copy on those two, and nearly all have two. Then aggregator-0-0 gets an empty disk, as docs/backup.md says.
Right (issue 23: "a damaged copy is refilled from a sound one, by itself"; B21): every minute is still served.
With --control the pages are left as they are. With --three no disk is replaced: aggregator-0-0 has a bad page too, in a third minute, which is read.
"""

import shutil
import struct
import sys
import time

from bad_pages_rig import CUSTOMERS, History
from counts_rig import Cluster, broken


def holds(page, minute):
    """Whether it is the first page of the leaf that holds the minute itself, which has large values."""
    kind, count = struct.unpack_from("<HH", page)
    is_leaf_of_it = kind == 1 and 0 < count < 12 and minute in struct.unpack_from(f"<{count}q", page, 4 + 4 * count)
    return is_leaf_of_it and struct.unpack_from("<I", page, 4 * count)[0] // count > 330


with Cluster(CUSTOMERS) as cluster:
    history = History(cluster)
    first, second, third = history.replicas

    def spoil(name, number):
        history.stop(name)
        history.spoil(name, number, holds)
        cluster.start(name)
        cluster.wait_healthy(name)
        print(name, "holds", cluster.metrics(name, "archive_saved"))

    spoil(second, 24)
    spoil(third, 12)
    if any("damaged" in cluster.log(name) for name in (second, third)):
        broken("a bad page was found and mended at once")
    if "--three" in sys.argv:
        spoil(first, 30)
        for _ in range(12):
            cluster.get(f"/minutes/{history.minutes[30]}")
    else:
        cluster.kill(first)
        shutil.rmtree(cluster.data_dir(first))
        cluster.start(first)
    time.sleep(12)
    history.judge()
