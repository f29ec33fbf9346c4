"""A program changes rows ten times a second for 3 s. Its last change removes an idle row. Two controllers then crash, and return after 20 s.

The collector and the replicas run throughout. The router sends alpha ten records a second, and alpha's row never changes.
It is tried up to twice.

Right: afterwards, every second of the outage has alpha's ten records, as it had while the controllers were away.
With --control the earlier changes are left out.
"""

import time

from rows_rig import (
    Cluster,
    Counted,
    broken,
    finish,
    is_control,
    keep_changing,
    private_network,
    rows,
    sleep_until,
    through,
)


def counted(seconds):
    windows = [cluster.get(f"/windows/{epoch}?by=customer") for epoch in seconds]
    return broken("a window was refused") if None in windows else [rows(it).get("alpha", 0) for it in windows]


private_network()
with Cluster("customer,prefix,host_pps\nalpha,198.18.1.0/24,10M\n" + "".join(f"other,198.19.{n}.0/24,10M\n" for n in range(3))) as cluster:
    router = Counted(cluster, ["198.18.1.7"])
    time.sleep(7)
    for number in (1, 2):
        if not is_control():
            keep_changing(cluster, "other", "198.19.0.0/24")
        leader = cluster.leader()
        survivor, follower = (name for name in cluster.role("controller") if name != leader)
        through(cluster, survivor, "DELETE", "other", f"198.19.{number}.0/24")
        cluster.kill(leader, follower)
        seconds = range(int(time.time()), int(time.time()) + 16)
        sleep_until(seconds[0] + 20)
        before = counted(seconds)
        cluster.start(leader)
        cluster.start(follower)
        time.sleep(15)
        after, sent = counted(seconds), router.total(seconds)
        if sum(after) != sent:
            finish(False, f"of alpha's {sent} records, the windows had {sum(before)} in the outage and {sum(after)} after it: {after}")
    finish(True, f"the windows kept all of alpha's {sent} records, in both tries")
