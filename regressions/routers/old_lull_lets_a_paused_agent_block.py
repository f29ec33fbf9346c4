"""One lull in an sFlow agent's traffic must not leave its hosts open to false blocks for ever after.

Input: sFlow agents send at once, with counters every second. Each has two hosts at an even half of their limit. Early on, and with no
fault, an agent has no traffic for a moment: for 2 s from 4 s on ("lull"), or for its first 4 s ("idle"). It then runs steadily.
From 22 to 36 s it is paused for 300 ms in every 320, as in exports/arrears_block_other_hosts, and then sends its backlog.
Other agents stall just once at 22 s, for about a second. No sample is lost.
Right: nothing is blocked.
With --control the traffic has no early break.
"""

import itertools

import rig
from routers_rig import CONTROL, Cluster

BREAKS = {"lull": (4, 6), "idle": (0, 4)}
CASES = list(itertools.product(BREAKS, ["pauses", "slower", 0.8, 1.05]))
COUNTERS = rig.words(2) + rig.opaque(rig.words(1, 1, 1, 1) + rig.opaque(bytes(88)))

with Cluster() as cluster:
    agents, queues, polls = [rig.Sflow(f"127.0.0.{2 + n}") for n in range(len(CASES))], [[] for _ in CASES], [0] * len(CASES)
    for n, agent in enumerate(agents):
        agent.agent = f"192.0.2.{n + 1}"
    for tick, age in rig.ticks(46, 0.01, within=0.15):
        for n, ((early, fault), agent, queue) in enumerate(zip(CASES, agents, queues)):
            if CONTROL or not BREAKS[early][0] <= age < BREAKS[early][1]:
                queue += [1, 2]
            if (22 <= age < 36 and tick % 32 < 30) if isinstance(fault, str) else 22 <= age < 22 + fault:
                continue
            if age >= polls[n] + 0.5:
                polls[n] += 1
                cluster.send(agent, agent.datagram([COUNTERS]))
            for _ in range(1 if fault == "slower" and age >= 36 else 2):
                if queue:
                    cluster.send(agent, agent.datagram([agent.sample([rig.ipv4_record(f"198.18.{10 * n + host}.7", 500)]) for host in queue[:8]]))
                    del queue[:8]
    blocked = cluster.blocked()
rig.finish(not blocked, f"blocked at half of their limit: {[(CASES[int(it.split('.')[2]) // 10], it) for it in blocked]}")
