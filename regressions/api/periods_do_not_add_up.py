"""A flood that an operator blocks counts in two consecutive periods, though it is one attack in the two together.

Input: an alert-only customer's host gets 600 kpps for 24 s. A period ends after 8 s, and an operator blocks the host after 12 s.
With --control the period ends after the block.

Right: consecutive periods add up (docs/incidents.md).
"""

from answers_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,200k,true\n") as cluster:
        traffic, now = Traffic(cluster, "198.18.200.1"), int(time.time())
        traffic.play("flood", pace([HOST], "udp", 600, now + 8, now + 32))
        sleep_until(now + 20)
        must(cluster, "/rules", {"target": HOST})
        sleep_until(now + 45)
        border = now + (26 if CONTROL else 16)
        sums = [must(cluster, f"/summary?from={a}&to={b}")["summary"] for a, b in ((now, border), (border, now + 44), (now, now + 44))]
        print(*sums, sep="\n")
    first, second, both = (it["attacks"] for it in sums)
    return first + second == both, f"the periods have {first} and {second} attacks, and together {both}: {[it['outcomes'] for it in sums]}"


judged(main)
