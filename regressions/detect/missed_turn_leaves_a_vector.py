"""A rule must leave less than the limit (D17), also if the sFlow agent missed one turn near the flood's start.

One agent sends every 500 ms (--turn=), and once sends a turn 500 ms late (--stall=). Fifty hosts with a limit worth 20
(--worth=) get steady TCP at 0.4 of it (--own=). Each gets an even flood of 2.2 times the limit (--times=) for 2.1 s
(--seconds=), half UDP and half ICMP (--kinds=, up to 4), starting 70 ms apart. Five seconds after its first record, its
filter must leave less than the limit. With --control no turn is late.
"""
import sys
import time

import detect_rig as D
import mixed_rig as M


def option(name, usual):
    return next((float(it.split("=")[1]) for it in sys.argv if it.startswith(f"--{name}=")), usual)


TURN = option("turn", 0.5)
WORTH, OWN, TIMES, SECONDS = option("worth", 20), option("own", 0.4), option("times", 2.2), option("seconds", 2.1)
KINDS = ["udp", "icmp", "gre", "esp"][:int(option("kinds", 2))]
ONSETS = [10 + 0.07 * n for n in range(50)]

with D.cluster(f"customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,{WORTH:.0f}k,90M,900M\n") as cluster:
    router, edge, t0, worst, sent = M.Router(cluster, "sflow", scan=TURN), D.Edge(cluster, 0.1), int(time.time()) + 2, 0, {}
    router.next_scan = t0 + 0.095
    for tick in range(int((ONSETS[-1] + SECONDS + 5) * 100)):
        now = tick / 100
        time.sleep(max(0, t0 + now - time.time()))
        for n, onset in enumerate(ONSETS):
            flooded = max(0, min(now - onset, SECONDS)) * TIMES / len(KINDS)
            for kind, amount in [("tcp", (now + n / 50) * OWN)] + [(kind, flooded) for kind in KINDS]:
                due = int(amount * WORTH + 0.5)
                for flow in range(sent.get((n, kind), due), due):
                    router.sample(t0 + now, bytes([198, 18, n, 7]), kind, flow, 100)
                sent[n, kind] = due
        if D.CONTROL or not 11.09 <= now < 11.09 + option("stall", 0.5):
            router.tick(t0 + now)
        worst = max(worst, time.time() - t0 - now)

wrong, slow, own, times = 0, 0, 0, []
for n, onset in enumerate(ONSETS):
    states, arrived = edge.seen.get(f"198.18.{n}.7/32", []), router.first_sent[bytes([198, 18, n, 7]), "udp"]
    left = lambda item: OWN * ("tcp" not in item["protocols"]) + sum(TIMES / len(KINDS) for kind in KINDS if kind not in item["protocols"])
    stopped = next((at - arrived for at, item in states if left(item) < 1), float("inf"))
    times.append(stopped)
    wrong, slow, own = wrong + (stopped > 5), slow + (stopped > 3), own + any("tcp" in item["protocols"] for _, item in states)
    if stopped > 3 and slow <= 3:
        print(f"198.18.{n}.7:", "; ".join(f"{D.matches(item)} at {at - arrived:.2f} s leaves {left(item):.2f}" for at, item in states) or "no filter")
times.sort()
figure = f"of 50 floods {wrong} were not stopped 5 s after their first record, {slow} not after 3 s (median {times[25]:.2f} s, worst {times[-1]:.2f} s); {own} rules took TCP"
if worst > 0.09:
    D.broken(f"this machine held the agent up for {worst * 1000:.0f} ms ({figure})")
D.finish(not wrong, figure)
