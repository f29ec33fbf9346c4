"""A faultless sFlow agent whose traffic has come in pulses is taken to owe a backlog, and its next short flood is missed.

Input: agents send every sample within 10 ms, with a perfect clock, and their interface counters every second, as the manual advises.
Each has 100 samples a second for one host. From 10 to 18 s that traffic comes in pulses: 30 ms at 600 a second, 200 or 500 ms apart.
It is then even again. 0.5 to 9 s later, another host gets twice its limit for two seconds, or 1.5 times for one. The worth is 200.
Right: every flood is blocked. With --control there are no pulses.
"""

import os

import rig
from routers_rig import CONTROL, Cluster

COUNTERS = os.environ.get("COUNTERS", "1") == "1"
cases = [(gap, after, *flood) for flood in ((4, 200), (3, 100)) for gap in (20, 50) for after in (50, 150, 300, 450, 600, 900)]
with Cluster() as cluster:
    agents = [rig.Sflow(f"127.0.1.{n + 1}") for n in range(len(cases))]
    records = [[rig.ipv4_record(f"198.18.{n}.1", 500)] for n in range(2 * len(cases))]
    for tick, _ in rig.ticks(34, 0.01, within=0.08):
        for n, (agent, (gap, after, each, length)) in enumerate(zip(agents, cases)):
            agent.agent = f"192.0.2.{n + 1}"
            usual = 6 * ((tick - 1000) % (gap + 3) >= gap) if 1000 <= tick < 1800 and not CONTROL else 1
            hosts = [2 * n] * usual + [2 * n + 1] * each * (0 <= tick - 1800 - after < length)
            samples = [agent.sample(records[host]) for host in hosts]
            if COUNTERS and tick % 100 == n:
                samples.append(rig.words(2) + rig.opaque(rig.words(tick // 100 + 1, 1, 1, 1) + rig.opaque(rig.words(1, 6) + bytes(80))))
            if samples:
                cluster.send(agent, agent.datagram(samples))
    blocked = cluster.blocked()
missed = [f"{each / 2}x for {length // 100} s, {after / 100} s after gaps of {gap * 10} ms"
          for n, (gap, after, each, length) in enumerate(cases) if f"198.18.{2 * n + 1}.1/32" not in blocked]
rig.finish(not missed, f"{len(missed)} of {len(cases)} floods were never blocked: " + "; ".join(missed))
