"""A flood's description must not say that routers may be missing while every router is steady.

Input: forty floods begin 125 ms apart, and so at every part of a second, each through two steady routers. With --control there is one.

Right: every description is complete.
"""

from answers_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
        routers, count = [Traffic(cluster, f"198.18.20{n}.1", n) for n in range(2)], 1 if CONTROL else 40
        onset = int(time.time()) + 14
        for n in range(count):
            for router in routers:
                router.play(str(n), pace([f"198.18.{n}.7"], "udp", 150, onset + n / 8, onset + n / 8 + 3))
        sleep_until(onset + 14)
        all(must(cluster, f"/windows/{onset + n}")["status"] == "complete" for n in range(8)) or broken("a router was held up")
        whole = [(must(cluster, f"/rules/{rule['id']}")["described"] or {}).get("complete") for rule in must(cluster, "/rules")["rules"]]
        return whole == [True] * count, f"{whole.count(True)} of {count} descriptions are complete, and {whole.count(None)} are absent"


judged(main)
