"""Under an alert on a customer's total, a record holds only the second that proved its flood.

Input: an alert-only customer may get 200 kpps in all, and has 100 kpps on ten hosts. Another gets 150 kpps for 20 s.
With --control the row is not alert-only, so the flood gets a rule.

Right: the record has the flood's peak, and all but the first few of its seconds. Its upper ends hold the truth.
"""

from answers_rig import *


def main():
    with Cluster(f"customer,prefix,host_pps,customer_pps,alert_only\nacme,198.18.0.0/16,200k,200k,{str(not CONTROL).lower()}\n") as cluster:
        traffic, onset = Traffic(cluster, "203.0.113.1"), int(time.time()) + 8
        traffic.play("usual", pace([f"198.18.{n}.9" for n in range(1, 11)], "tcp", 10, 0, 2**32))
        traffic.play("flood", counted(pace(["198.18.0.7"], "udp", 150, onset, onset + 20)))
        sleep_until(onset + 36)
        totals = must(cluster, "/attacks/" + must(cluster, "/attacks")["attacks"][0]["id"])["totals"]
    volume, most = totals["volume"]["packets"], totals["volume_at_most"] or (totals["complete"] and totals["volume"])
    is_near = totals["flood_seconds"] >= 16 and totals["peak"]["packets"] >= 140_000 and 0.8 <= volume / packets_sent() <= 1.02
    return is_near and (not most or most["packets"] >= 0.98 * packets_sent()), f"{packets_sent():,} packets were sent; the record has {totals}"


judged(main)
