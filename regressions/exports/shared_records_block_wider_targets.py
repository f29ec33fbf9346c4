"""Records that two exports share must get no kind of target blocked, and must hide no flood that the two carry between them.

Input: five IPFIX routers each send two exports from one address to two collectors, with 1,500 samples a second of their own in each.
After 8 s, both exports of a router also have 0.75 times a limit. That is a host's which is worth 1,000, a subnet's, or a
customer's total. The fourth has that for a host too, whose flood of 1.5 times more comes from 16 s, half in each export.
The fifth shares nothing, and from 16 s has half of a flood of twice a limit in each.
Right: the two floods are blocked within 3 s, and nothing else is.
With --control, only the first export has the shared records.
"""

from formats_rig import *

ROWS = """customer,prefix,host_pps,subnet_pps,prefix_pps,customer_pps
large,198.18.0.0/24,1M,1G,1G,
subnet,198.18.1.0/24,1G,100k,1G,
total,*,1G,1G,1G,100k
total,198.18.2.0/24,,,,
both,198.18.3.0/24,100k,1G,1G,
apart,198.18.4.0/24,100k,1G,1G,
rest,198.18.128.0/17,1G,1G,10G,
"""
ONSETS = {"198.18.3.1": 16, "198.18.4.1": 16}
with Cluster(ROWS, collectors=2) as cluster:
    routers = [[Router(cluster, "ipfix", n, collector) for collector in range(2)] for n in range(5)]

    def tick(player, age, now):
        for n, exports in enumerate(routers):
            rate = [7.5, 0.75, 0.75, 0.75, 0][n] * WORTH * (age >= 8)
            shared = player.usual(n, rate) if n in (1, 2) else player.take(f"198.18.{n}.1", rate)
            for index, export in enumerate(exports):
                flood = player.due((n, index), [0, 0, 0, 0.75, 1][n] * WORTH * (age >= 16))
                own = player.usual(130 + 2 * n + index, 1500) + [Sample(stranger(), 5000, f"198.18.{n}.1") for _ in range(flood)]
                export.send([it._replace(input=3 + index) for it in own] + ([] if index and is_control() else shared), now)

    player = Player(tick, 26)
    player.wait()
    delays = player.delays(cluster, ONSETS)
    others = [target for target in cluster.filters() if target.removesuffix("/32") not in ONSETS]
    finish(not others and all(it is not None and 0 < it <= 3 for it in delays.values()),
           f"the floods were blocked after {list(delays.values())} s, and so were {others}")
