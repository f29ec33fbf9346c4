"""A faultless sFlow agent's floods must be blocked within 3 s, though its other traffic comes in pulses.

Input: eight agents send at once. They send their interface's counters every second, which stand still whenever no packet passes.
Each has even traffic for 10 s. Its only traffic is then on five hosts at 0.6 times their limits, for 1 s in every 2, with counters in
the middle of each gap. From 30 s that traffic is even. Another host gets 2.2 times its limit, from 23.5, 29.5, 31.5 or 34 s.
Half of those floods last 2.2 s, and the others go on.
Right: every flood is blocked within 3 s, and nothing else is.
With --control, 30 samples a second of other traffic pass between the pulses.
"""

from formats_rig import *

CASES = [(onset, lasts) for lasts in (2.2, 99) for onset in (23.5, 29.5, 31.5, 34)]
ONSETS = {f"198.18.{n}.1": onset for n, (onset, _) in enumerate(CASES)}
with Cluster(CUSTOMERS) as cluster:
    agents = [Router(cluster, "sflow", n) for n in range(len(CASES))]

    def tick(player, age, now):
        for n, (agent, (onset, lasts), victim) in enumerate(zip(agents, CASES, ONSETS)):
            samples = player.usual(n, 100 if age < 10 else 30 * is_control())
            if age >= 30 or age >= 10 and (age + 1e-6) % 2 < 1:
                samples += [it for host in range(10, 15) for it in player.take(f"198.18.{n}.{host}", 0.6 * WORTH)]
            samples += player.take(victim, 2.2 * WORTH * (0 <= age - onset < lasts))
            random.shuffle(samples)
            agent.send(samples, now)
            if round(age / TICK) % 50 == 25:
                agent.counters(now)

    player = Player(tick, 46)
    player.wait()
    delays = player.delays(cluster, ONSETS)
    others = [target for target in cluster.filters() if target.removesuffix("/32") not in ONSETS]
    print(*zip(CASES, delays.values()), sep="\n")
    missed, late = sum(it is None for it in delays.values()), [it for it in delays.values() if it and it > 3]
    finish(not (missed or late or others), f"of {len(CASES)} floods, {missed} were never blocked and {len(late)} were late {late}; "
                                           f"{len(others)} other targets were blocked")
