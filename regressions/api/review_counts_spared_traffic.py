"""A review's shares hold the traffic to never-block addresses, which the rule spares.

Input: in one /24, a never-block resolver gets 900 kpps of UDP, and another host 100 kpps of TCP. An operator reviews `udp` on the /24.
With --control the resolver is spared as another customer's row instead.

Right: the block would hit nothing, so `now` and `usual` are within `margin` of 0, or the review has a `doubt`.
"""

from answers_rig import *


def main():
    customers = "customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,2M,5M\n" + "dns,198.18.0.53/32,2M,5M\n" * CONTROL
    with Cluster(customers, settings={} if CONTROL else {"never_block": '["198.18.0.53/32"]'}) as cluster:
        traffic = Traffic(cluster, "198.18.200.1")
        traffic.play("web", pace(["198.18.0.7"], "tcp", 100, 0, 2**32))
        traffic.play("dns", pace(["198.18.0.53"], "udp", 900, 0, 2**32))
        time.sleep(20)
        fw(cluster, "rules", "add", "198.18.0.0/24", "--match", "udp", "--dry-run")
        review = must(cluster, "/rules/review", {"target": "198.18.0.0/24", "matches": ["udp"]})
    hits = review["hits"]
    return bool(hits["doubt"]) or max(hits["now"], hits["usual"]) <= 2 * hits["margin"], f"it spares {review['except']}, and says {hits}"


judged(main)
