"""A controller that is away across a change of owner must not make a second record of the new owner's attack.

Input: acme's host is flooded and blocked. A follower is stopped. A reload gives the prefix to bolt, and another, 8 s later, adds an unrelated
customer. Five minutes later (every clock is moved on) a third reload adds one more. The follower is started again, on its own disk.
Right (U4, docs/after-an-attack.md: "The new owner gets another"): acme has one record, and bolt has one.
With --control the follower runs throughout.
"""

import time

from counts_rig import CONTROL, Cluster, Router, finish

FILE = "customer,prefix,host_pps\n{},198.18.0.0/16,100k\n"
with Cluster(FILE.format("acme")) as cluster:
    flows = []
    Router(cluster, lambda _: flows)
    time.sleep(7)
    flows += [("198.18.0.7", "udp", 10, 100)] * 50
    time.sleep(5)
    leader = cluster.leader()
    follower = next(name for name in cluster.role("controller") if name != leader)
    if not CONTROL:
        cluster.kill(follower)
    cluster.reload(FILE.format("bolt"))
    time.sleep(8)
    cluster.reload(FILE.format("bolt") + "carol,198.19.0.0/24,100k\n")
    time.sleep(4)
    cluster.move_clocks(cluster.skew + 320)
    time.sleep(12)
    cluster.reload(FILE.format("bolt") + "carol,198.19.0.0/24,100k\ndave,198.19.1.0/24,100k\n")
    time.sleep(4)
    if not CONTROL:
        cluster.start(follower)
        cluster.wait_healthy(follower)
    time.sleep(25)
    attacks = cluster.must("/attacks", at=leader)["attacks"]
listed = [(it["id"], it["customer"], it["detected_at"], it["ended_at"], it["totals"]["volume"]) for it in attacks]
finish(sorted(it[1] for it in listed) == ["acme", "bolt"], f"listed: {listed}")
