"""An alert that follows a rule on one target takes the rule's seconds too, and its report says that they were not blocked.

Input: acme's host gets 500 kpps for 24 s: 12 M packets. It is blocked at once. After 16 s an operator withdraws the rule, so an
alert stands for the last 8 s. (The same happens the other way round, when an alert becomes a rule at go-live.)
Right: the two records together hold about 12 M packets, and the one that says "not blocked" begins at the withdrawal.
With --control the rule stays.
"""

from api_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\n") as cluster:
        traffic = Traffic(cluster, "198.18.0.100")
        time.sleep(12)
        onset = traffic.play("flood", [record("198.18.0.7", samples=5)])
        sleep_until(onset + 16)
        (rule,) = must(cluster, "/rules")["rules"]
        if not CONTROL:
            must(cluster, "/rules/" + rule["id"], method="DELETE")
        sleep_until(onset + 24)
        traffic.end("flood")
        time.sleep(16)
        fw(cluster, "attacks")
        attacks = must(cluster, "/attacks")["attacks"]
        if len(attacks) != (1 if CONTROL else 2):
            raise RuntimeError(f"{len(attacks)} attacks")
        packets, last = sum(it["totals"]["volume"]["packets"] for it in attacks), attacks[0]
        says = "not blocked" if "not blocked" in must(cluster, f"/attacks/{last['id']}/report") else "filtered"
        return packets <= 14_000_000, (
            f"the records hold {packets} of 12000000 packets; the last report says that {last['totals']['flood_seconds']} s and "
            f"{last['totals']['volume']['packets']} packets were {says}, complete: {last['totals']['complete']}")


judged(main)
