"""A flood in an alert-only row that an operator blocks by hand is two attacks in a report, one of them not blocked.

Input: a host in an alert-only row gets 600 kpps for 12 s. Halfway, an operator blocks it.
With --control the operator blocks another host.

Right: the period has one attack, which is not blocked only in the control. Its volume holds both halves, and no more.
"""

from answers_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,200k,true\n") as cluster:
        traffic, onset = Traffic(cluster, "198.18.200.1"), int(time.time()) + 8
        traffic.play("flood", counted(pace([HOST], "udp", 600, onset, onset + 12)))
        sleep_until(onset + 6)
        until(lambda: must(cluster, "/alerts")["alerts"], 3, "the alert")
        must(cluster, "/rules", {"target": "198.18.0.8" if CONTROL else HOST})
        sleep_until(onset + 30)
        summary = must(cluster, "/summary")["summary"]
    found, volume = [summary[it] for it in ("attacks", "incidents", "not_blocked")], summary["volume"]["at_least"]["packets"]
    return found == [1, 1, int(CONTROL)] and 0.8 * packets_sent() <= volume <= 1.02 * packets_sent(), (
        f"attacks, incidents and those not blocked: {found}; a volume of {volume:,} packets, of {packets_sent():,} sent")


judged(main)
