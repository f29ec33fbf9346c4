"""The time in which every session is down counts against a row that was missing at the last look before.

Input: one router, and `--keep-missing 25s`. As in planned work, it withdraws a customer's prefix, and stops 5 s later for 30 s. Its
session returns, and 6 s later it announces the prefix again.
Right: time does not count while any configured session is down. The prefix was missing for about 11 s, so its row stays.
With --control a second router, which announces nothing, keeps its session throughout.
"""

from feed_rig import *

own_network()
with Cluster(TWO_CUSTOMERS + "acme,198.18.0.0/24,,\nbolt,198.18.2.0/24,,\n") as cluster:
    feed(cluster, neighbours(8, 9) if CONTROL else neighbours(8))
    acme, bolt = {"198.18.0.0/24": ACME}, {"198.18.2.0/24": BOLT}
    routers = [Bird(cluster, 8, acme | bolt)] + ([Bird(cluster, 9, {})] if CONTROL else [])
    need(lambda: all(it.is_up() for it in routers), 30, "the sessions")
    sync = follow(cluster, "--keep-missing", "25s")
    time.sleep(4)
    routers[0].announce(acme)
    time.sleep(5)
    routers[0].stop()
    time.sleep(30)
    need(routers[0].start().is_up, 30, "the session's return")
    is_removed = wait_for(lambda: "198.18.2.0/24" not in owners(cluster), 6, every=0.3)
    print(sync.log())
    if is_removed:
        judge_row(cluster, "198.18.2.0/24", "198.18.2.7", "after under 12 s of absence with a session up, where 25 s are allowed")
    routers[0].announce(acme | bolt)
    judge_row(cluster, "198.18.2.0/24", "198.18.2.7", "after an outage of 30 s")
