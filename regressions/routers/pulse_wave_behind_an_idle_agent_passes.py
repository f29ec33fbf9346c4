"""Each pulse of a pulse-wave attack is owed a block, behind a faultless sFlow agent that has no other traffic.

Input: the agent sends at once, with counters every 20 s. Five hosts in turn get five times their limit for 3 s, with gaps of 8 s.
Right: every flood is blocked within 3 s.
With --control, the agent also has ten samples a second of other traffic.
Twin: an agent that stalls in each gap, and is ever further behind. Only the counters' values differ.
"""

from formats_rig import *

ONSETS = {f"198.18.0.{k + 1}": 12 + 11 * k for k in range(5)}
with Cluster(CUSTOMERS) as cluster:
    agent = Router(cluster, "sflow", 0)

    def tick(player, age, now):
        floods = [it for host, onset in ONSETS.items() for it in player.take(host, 5 * WORTH * (0 <= age - onset < 3))]
        agent.send(floods + player.chance(0, 10 * is_control()), now)
        if player.due(agent, 1 / 20):
            agent.counters(now)

    player = Player(tick, 66)
    player.wait()
    delays = list(player.delays(cluster, ONSETS).values())
    finish(all(it is not None and it <= 3 for it in delays), f"the pulses were blocked after {delays} s")
