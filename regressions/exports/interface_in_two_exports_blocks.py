"""Records that are in both of a router's exports must not get a host blocked, though the exports share little else.

Input: an IPFIX, a NetFlow v9 and an sFlow router each send two exports from one address to two collectors, with nothing declared.
Each export has an interface of its own, with 800 samples a second from many senders. A third interface is in both, with the same
records. After 8 s it carries 0.7 times one host's limit, and every packet has a new sender and port.
Right: nothing is blocked, and each window has the host's true count or is partial.
With --control, the third interface is only in the first export.
"""

from formats_rig import *

KINDS = ["ipfix", "v9", "sflow"]
HOSTS = [f"198.18.{n}.1" for n in range(len(KINDS))]
with Cluster(CUSTOMERS, collectors=2) as cluster:
    routers = [[Router(cluster, kind, n, collector) for collector in range(2)] for n, kind in enumerate(KINDS)]
    for first, second in routers:
        second.boot = first.boot

    def tick(player, age, now):
        for n, exports in enumerate(routers):
            shared = [it._replace(source=7, input=7) for it in player.take(HOSTS[n], 0.7 * WORTH * (age >= 8))]
            for index, export in enumerate(exports):
                own = [it._replace(source=3 + index, input=3 + index) for it in player.usual(100 + 2 * n + index, 800)]
                export.send(own + ([] if index and is_control() else shared), now)

    player = Player(tick, 30)
    player.wait()
    judge_counts(cluster, player, HOSTS, 15, 27)
