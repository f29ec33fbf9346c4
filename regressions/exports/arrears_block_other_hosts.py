"""sFlow agents are paused 300 ms in every 320 from 10 to 30 s, and then send their backlog. No host is ever over half of its limit.
 same: as in exports/starved_agent_blocks_a_steady_host.   joins: a third host begins at 24 s, in the pauses.
 grows: a third host goes from 0.05 to 0.5 of its limit at 24 s.   slower: it drains at half the speed it had between pauses.
Right: nothing is blocked. With --control each is stopped once, for the whole 20 s."""
import rig
from routers_rig import CONTROL, Cluster

kinds = ["same", "joins", "grows", "slower"]
with Cluster() as cluster:
    agents = [rig.Sflow(f"127.0.0.{2+n}") for n in range(4)]
    queues = [[] for _ in kinds]
    for n, a in enumerate(agents): a.agent = f"192.0.2.{n+1}"
    for tick, t in rig.ticks(44, 0.01, within=0.15):
        for n, (kind, a, q) in enumerate(zip(kinds, agents, queues)):
            q += [1, 2] + [3] * (kind in ("joins", "grows") and t >= 24 or kind == "grows" and tick % 10 == 0)
            if 10 <= t < 30 and (CONTROL or tick % 32 < 30): continue
            for _ in range(1 if kind == "slower" and t >= 30 else 2):
                if q:
                    cluster.send(a, a.datagram([a.sample([rig.ipv4_record(f"198.18.{10*n+h}.7", 500)]) for h in q[:8]])); del q[:8]
    blocked = cluster.blocked()
rig.finish(not blocked, f"blocked {[(kinds[int(b.split('.')[2])//10], b) for b in blocked]}")
