"""A flood that is twice its limit both by its records' times and by their arrival must be blocked, though the clock steps once in it.

Input: 24 IPFIX routers send at once, each with an even 200 samples a second of other traffic. Each has one flood of 2.1 times a
limit for 2.1 s. Its clock steps 0.26 to 0.36 s into that flood, by 1 s or 37 s, ahead or back. Nothing is lost or delayed.
Right: every flood is blocked within 3 s, and nothing else is.
With --control, no clock steps.
"""

from formats_rig import *

CASES = [(step, into) for step in (1, -1, 37, -37) for into in (0.26, 0.28, 0.3, 0.32, 0.34, 0.36)]
ONSETS = {f"198.18.{n}.1": 14 + 0.34 * n for n in range(len(CASES))}
with Cluster(CUSTOMERS) as cluster:
    routers = [Router(cluster, "ipfix", n) for n in range(len(CASES))]

    def tick(player, age, now):
        for n, (router, (step, into), (victim, onset)) in enumerate(zip(routers, CASES, ONSETS.items())):
            router.step = step * (age >= onset + into and not is_control())
            router.send(player.usual(n, 200) + player.take(victim, 2.1 * WORTH * (0 <= age - onset < 2.1)), now)

    player = Player(tick, 36)
    player.wait()
    delays = player.delays(cluster, ONSETS)
    others = [target for target in cluster.filters() if target.removesuffix("/32") not in ONSETS]
    print(*zip(CASES, delays.values()), sep="\n")
    missed, late = sum(it is None for it in delays.values()), sum(it is not None and it > 3 for it in delays.values())
    finish(not (missed or late or others), f"of {len(CASES)} floods, {missed} were never blocked and {late} were late; "
                                           f"{len(others)} other targets were blocked")
