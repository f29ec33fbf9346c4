"""Four hosts get even floods of 100 kpps, which are filtered. That is 0.75 times their rows' `blackhole_pps`. Each one's sFlow agent
then stalls once, for 3 to 6 s, and sends its backlog at twice its usual speed. The floods do not change.

Right: no host is blackholed. With `--peaks`, no record's peak may be surely over 105 kpps either.
In the control no agent stalls.
"""

import sys
import time

from load_rig import Cluster
from rig import Sflow, broken, finish, ticks

STALLS = [0] * 4 if "--control" in sys.argv else [3, 4, 5, 6]

with Cluster("customer,prefix,host_pps,blackhole_pps\n" + "".join(f"c{n},10.{n}.0.0/24,25k,134k\n" for n in range(4))) as cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows, agents, queues = (host, int(port)), [Sflow(f"127.1.0.{n + 1}") for n in range(4)], [[] for _ in STALLS]
    start, worst = time.monotonic(), 0
    for tick, at in ticks(45, within=0.09):
        worst = max(worst, time.monotonic() - start - at)
        for n, (agent, queue, stall) in enumerate(zip(agents, queues, STALLS)):
            agent.agent = agent.address
            queue += [f"10.{n}.0.1" if at >= 8 and k < 2 else f"10.{n}.0.{10 + (10 * tick + k) % 200}" for k in range(10)]
            for _ in range(0 if 25 <= at < 25 + stall else min(2, len(queue) // 10)):
                agent.send(cluster, agent.datagram([agent.plain(queue.pop(0), length=60) for _ in range(10)]))
    if worst > 0.05 and "--peaks" in sys.argv:
        broken(f"this machine held a router up for {worst * 1000:.0f} ms, so a second of its own was over the bound")
    filters = cluster.filters()
    if len(filters) != 4:
        broken(f"the filters are {list(filters)}")
    peaks = [it["totals"]["peak"]["packets"] // 1000 for it in cluster.ask("controller-0", "/api/v1/attacks")[1]["attacks"]]
    blackholed = [target for target, it in filters.items() if it["mitigation"] == "blackhole"]
    finish(not blackholed and (max(peaks) <= 105 or "--peaks" not in sys.argv), f"{len(blackholed)} of 4 hosts are blackholed at 100 of 134 kpps, and the peaks are at least {peaks} kpps")
