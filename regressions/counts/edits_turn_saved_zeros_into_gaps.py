#!/usr/bin/env python3
"""A customer's saved history, after many edits that have nothing to do with it.

Input: the customer file has 20,000 rows. acme is in it throughout, and is idle for about ten saved minutes (made quickly, by moving every
clock). Another customer's limit is then changed, and acme has traffic in one minute. Its history is read. Then a comment in the customer
file is changed and reloaded 50 times, and the same range is read again.
Right (issue 23: "A minute means the same after any restore, reload or rename"; M3): the same points and the same summary.
With --control there are 5 reloads.
"""

import random
import time

from counts_rig import CONTROL, Cluster, Router, broken, finish

OTHERS = "".join(f"account-{random.getrandbits(128):032x},2001:db8:{number:x}::/48,\n" for number in range(20_000))


def customers(limit, edit=0):
    return f"customer,prefix,host_pps\n# edit {edit}\nacme,198.18.0.0/16,\nother,198.19.0.0/16,{limit}\n" + OTHERS


with Cluster(customers("1M")) as cluster:
    flows = [("198.19.0.1", "udp", 1, 100)]
    Router(cluster, lambda _: flows)
    time.sleep(6)
    for _ in range(10):
        cluster.move_clocks(cluster.skew + 60)
        time.sleep(1)
    cluster.reload(customers("2M"))
    time.sleep(8)
    cluster.move_clocks(cluster.skew + 57 - int(cluster.now()) % 60)
    time.sleep(6)
    minute = int(cluster.now()) // 60 * 60
    flows += [("198.18.0.1", "udp", 1, 100)] * 20
    time.sleep(6)
    cluster.move_clocks(cluster.skew + 45)
    cluster.saved(minute, 90)
    path = f"/series/minutes?from={cluster.first_minute}&to={minute + 60}&customer=acme"
    before = cluster.must(path)
    if before["summary"]["saved_minutes"] < 5:
        broken(f"too few minutes were saved: {before['summary']}")
    for edit in range(1, 6 if CONTROL else 51):
        cluster.reload(customers("2M", edit))
    after = cluster.must(path)
    print(before["summary"], after["summary"], after["note"], sep="\n")
was, now = (f"{it['summary']['saved_minutes']} saved minutes and a mean of {it['summary']['mean']['packets']} pps" for it in (before, after))
finish((before["points"], before["summary"]) == (after["points"], after["summary"]), f"acme had {was}, and now has {now}")
