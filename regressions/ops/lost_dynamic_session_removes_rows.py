"""A lost session removes its customers' rows if GoBGP takes its routers as dynamic neighbours.

Input: two routers of a peer group that takes a whole subnet, each with one customer's prefix, and `--keep-missing 6s`. One router
is stopped for 20 s.
Right: a lost session removes nothing, so its customer keeps its row and a flood on it is blocked.
With --control each router has its own entry in GoBGP's file.
"""

from feed_rig import *

own_network()
with Cluster(TWO_CUSTOMERS + "acme,198.18.0.0/24,,\nbolt,198.18.2.0/24,,\n") as cluster:
    feed(cluster, neighbours(8, 9) if CONTROL else any_neighbour())
    first, second = Bird(cluster, 8, {"198.18.0.0/24": ACME}), Bird(cluster, 9, {"198.18.2.0/24": BOLT})
    need(lambda: first.is_up() and second.is_up(), 30, "the sessions")
    sync = follow(cluster, "--keep-missing", "6s")
    time.sleep(10)
    len(owners(cluster)) == 2 or broken("a row went while both sessions were up")
    second.stop()
    time.sleep(20)
    print(sync.log())
    judge_row(cluster, "198.18.2.0/24", "198.18.2.7", "20 s after a session was lost")
