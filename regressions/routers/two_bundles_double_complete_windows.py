"""Traffic between two bundles whose members sample both ways must be doubled in no complete window.

Input: an sFlow switch has two bundles of two members each. One host gets 0.7 times its limit through them, beside other traffic
in both directions. Each member samples what enters and what leaves, independently.
Right: each window has the host's true count or is partial. The host may be blocked.
With --control, the members sample only what enters.
Four members of one bundle with twice the traffic send the same samples, and that flood is owed its block.
"""

from formats_rig import *

HOST, MEMBERS = "198.18.0.1", {100: (1, 2), 200: (11, 12)}
with Cluster(CUSTOMERS) as cluster:
    agent = Router(cluster, "sflow", 0)

    def tick(player, age, now):
        inward = player.take(HOST, 0.7 * WORTH * (age >= 8)) + player.usual(0, 100)
        outward = [it._replace(host="192.0.2.9") for it in player.usual(1, 100)]
        agent.send([it._replace(sender=stranger(), source=random.choice(MEMBERS[side]), input=entry, output=way_out)
                    for samples, entry, way_out in ((inward, 100, 200), (outward, 200, 100))
                    for side in (entry, way_out)[:2 - is_control()] for it in samples], now)

    player = Player(tick, 24)
    player.wait()
    time.sleep(4)
    windows = player.windows(cluster, [HOST], 11, 22)
    wrong = [got for status, [(got, true)] in windows if status == "complete" and abs(got - true) > 0.15 * true + 3]
    finish(not wrong, f"{len(wrong)} of {len(windows)} windows are complete and wrong")
