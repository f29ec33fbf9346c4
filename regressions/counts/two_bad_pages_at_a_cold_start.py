#!/usr/bin/env python3
"""At a cold start, a disk is replaced while each of the other two replicas has one bad page, in a different minute.

Input: about 60 minutes are saved (made quickly, by moving every clock). One 4 KiB page of minutes.redb is zeroed on aggregator-0-1,
in the 25th minute, and one on aggregator-0-2, in the 13th. So every minute still has a sound copy on those two, and nearly all have two.
aggregator-0-0 gets an empty disk. All three are stopped meanwhile, since a debug build reads every page as it starts, and would mend itself at once.
Right (issue 23: "a damaged copy is refilled from a sound one, by itself"; B21): every minute is still served.
With --control the pages are left as they are. With --three no disk is replaced: aggregator-0-0 has a bad page too, in a third minute, which is read.
"""

import shutil
import struct
import sys
import time

from bad_pages_rig import CUSTOMERS, History
from counts_rig import Cluster

ZSTD = b"\x28\xb5\x2f\xfd"


def holds(page, minute):
    """Whether it is the first page of the leaf that holds the minute itself, which has a compressed summary."""
    kind, count = struct.unpack_from("<BxH", page)
    is_leaf_of_it = kind == 1 and 0 < count < 100 and minute in struct.unpack_from(f"<{count}q", page, 4 + 4 * count)
    return is_leaf_of_it and page[4 + 12 * count] == 2 and ZSTD in page


with Cluster(CUSTOMERS) as cluster:
    history = History(cluster)
    first, second, third = history.replicas
    history.stop(first, second, third)
    history.spoil(second, 24, holds)
    history.spoil(third, 12, holds)
    if "--three" in sys.argv:
        history.spoil(first, 30, holds)
    else:
        shutil.rmtree(cluster.data_dir(first))
    for name in history.replicas:
        cluster.start(name)
    for _ in range(24):
        cluster.get(f"/minutes/{history.minutes[30]}")
        time.sleep(0.5)
    history.judge()
