"""A review of a network takes the known flood on one of its hosts for usual traffic, and so hides what a block would cost.

Input: a host has 100 kpps of TCP, the only usual traffic of its /24. It gets 1.5 Mpps of NTP, which is blocked and still exported.
Twenty seconds later an operator reviews `tcp` on the /24. With --control the review is of the host.

Right: `tcp` hits all of the usual traffic, to within `margin`, or the review has a `doubt`.
"""

from answers_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,5M\n") as cluster:
        traffic, now, target = Traffic(cluster, "198.18.200.1"), time.time(), HOST if CONTROL else "198.18.0.0/24"
        traffic.play("service", pace([HOST], "tcp", 100, now, 2**32))
        traffic.play("flood", pace([HOST], "udp", 1500, now + 20, 2**32, ports=(123, 4000), size=468))
        sleep_until(now + 40)
        until(lambda: blocked(cluster) == [HOST + "/32"], 1, "the host's block")
        for match in ("tcp", "udp src-port 123"):
            fw(cluster, "rules", "add", target, "--match", match, "--dry-run")
        hits = must(cluster, "/rules/review", {"target": target, "matches": ["tcp"]})["hits"]
    return bool(hits["doubt"]) or hits["usual"] >= 1 - 2 * hits["margin"], f"`tcp` hits all of the usual traffic, and the review says {hits}"


judged(main)
