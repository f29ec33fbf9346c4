"""A session that an operator has disabled in GoBGP removes its customers' rows.

Input: two routers, each with one customer's prefix, and `--keep-missing 6s`. One's session is disabled for 20 s.
Right: a session that is down removes nothing, so its customer keeps its row and a flood on it is blocked.
With --control the router is stopped instead.
"""

from feed_rig import *

own_network()
with Cluster(TWO_CUSTOMERS + "acme,198.18.0.0/24,,\nbolt,198.18.2.0/24,,\n") as cluster:
    feed(cluster, neighbours(8, 9))
    first, second = Bird(cluster, 8, {"198.18.0.0/24": ACME}), Bird(cluster, 9, {"198.18.2.0/24": BOLT})
    need(lambda: first.is_up() and second.is_up(), 30, "the sessions")
    sync = follow(cluster, "--keep-missing", "6s")
    second.stop() if CONTROL else gobgp("neighbor", "127.0.0.9", "disable")
    time.sleep(20)
    print(sync.log())
    judge_row(cluster, "198.18.2.0/24", "198.18.2.7", "20 s after a session went down")
