"""A report, and the mark on its totals, go by what the rule is last, and not by what it was during the flood.

Input: a row with `rate-limit 200M`, behind routers that do not export what they drop. 500 kpps last 15 s (7.5 M packets): half
is seen, and the edge posts the other half as drops. After the flood, while the rule stands, a reload makes the action `drop`.
Right: the report still has the volume as a lower bound, or about 7.5 M.
With --control there is no reload.
With --narrowed, an operator's rule on icmp is widened by a UDP flood and narrows 60 s later by itself. Right: the report names udp.
"""

from answers_rig import *

VICTIM = "198.18.0.7"


def narrowed():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\n") as cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 10
        rule = must(cluster, "/rules", {"target": VICTIM, "protocols": ["icmp"]})
        traffic.play("flood", pace([VICTIM], "udp", 500, onset, onset + 10))
        sleep_until(onset + (25 if CONTROL else 85))
        said = report(cluster, rule["id"])
        return "udp" in said["Response"], f"the flood was all UDP, and the report says {said}"


def main():
    with Cluster("customer,prefix,host_pps,action\nacme,198.18.0.0/24,100k,rate-limit 200M\n") as cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 10
        traffic.play("passed", pace([VICTIM], "udp", 250, onset, onset + 15))
        traffic.play("before the filter", pace([VICTIM], "udp", 250, onset, onset + 1, ports=(40001, 443)))
        sleep_until(onset + 1)
        for _ in rig.ticks(14, 0.2):
            cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": VICTIM + "/32", "packets": 50_000, "bytes": 5_000_000}]})
        sleep_until(onset + 25)
        [attack] = must(cluster, "/attacks")["attacks"]
        print("before:", report(cluster, attack["id"]))
        if not CONTROL:
            edit(cluster.dir + "/customers.csv", "rate-limit 200M", "drop")
            fw(cluster, "reload")
        sleep_until(onset + 42)
        print("after: ", report(cluster, attack["id"]))
        totals = must(cluster, "/attacks/" + attack["id"])["totals"]
        packets = totals["volume"]["packets"]
        return not totals["complete"] or packets > 7e6, f"7500000 packets were sent; the record says {packets}, complete: {totals['complete']}"


judged(narrowed if "--narrowed" in sys.argv else main)
