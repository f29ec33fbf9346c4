"""A flood's description never names a router through which a second, smaller flood comes later.

Input: 400 kpps of NTP come through one router, and six seconds later 300 kpps of ICMP through another.
With --control both begin together.

Right: the description gives the second router about 43%.
"""

from answers_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
        first, second = (Traffic(cluster, f"198.18.20{n}.1", n) for n in range(2))
        onset = int(time.time()) + 8
        first.play("ntp", pace(["198.18.0.7"], "udp", 400, onset, 2**32, size=468, ports=(123, 40000)))
        second.play("icmp", pace(["198.18.0.7"], "icmp", 300, onset + (0 if CONTROL else 6), 2**32))
        sleep_until(onset + 25)
        [rule] = must(cluster, "/rules")["rules"]
        shares = {it["key"]: it["share"] for it in must(cluster, f"/rules/{rule['id']}")["exporters"]}
        return abs(shares.get("127.1.0.2", 0) - 0.43) < 0.13, f"the routers' shares are {shares}"


judged(main)
