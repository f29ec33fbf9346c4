"""A rule must not take a host's own TCP, which comes as a pulse of 50 ms each second (D17).

A prompt sFlow agent, fifty hosts with a limit worth 100 and TCP at 0.2 of it (--own=). Each gets a UDP flood at four times
the limit (--times=), at its own phase. With --control the same TCP is evenly paced.
"""
import sys
import time

import detect_rig as D
import mixed_rig as M


def option(name, usual):
    return next((float(it.split("=")[1]) for it in sys.argv if it.startswith(f"--{name}=")), usual)


TURN = 0.01
WORTH, OWN, TIMES, SECONDS = option("worth", 100), option("own", 0.2), option("times", 4), option("seconds", 2.1)
KINDS = ["udp", "icmp", "gre", "esp"][:int(option("kinds", 1))]
ONSETS = [10 + 0.07 * n for n in range(50)]

with D.cluster(f"customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,{WORTH:.0f}k,90M,900M\n") as cluster:
    router, edge, t0, worst, sent = M.Router(cluster, "sflow", scan=TURN), D.Edge(cluster, 0.1), int(time.time()) + 2, 0, {}
    router.next_scan = t0 + 0.095
    for tick in range(int((ONSETS[-1] + SECONDS + 5) * 100)):
        now = tick / 100
        time.sleep(max(0, t0 + now - time.time()))
        for n, onset in enumerate(ONSETS):
            flooded = max(0, min(now - onset, SECONDS)) * TIMES / len(KINDS)
            for kind, amount in [("tcp", (now if D.CONTROL else tick // 100 + min(1, tick % 100 / 5)) * OWN)] + [(kind, flooded) for kind in KINDS]:
                due = int(amount * WORTH + 0.5)
                for flow in range(sent.get((n, kind), due), due):
                    router.sample(t0 + now, bytes([198, 18, n, 7]), kind, flow, 100)
                sent[n, kind] = due
        if not 11.09 <= now < 11.09 + option("stall", 0):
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
D.finish(not wrong and not own, figure)
