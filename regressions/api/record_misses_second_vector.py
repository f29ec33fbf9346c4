"""An attack's record judges every second by the first limit that was crossed, so a later vector is left out, unmarked.

Input: host_pps 200k and udp_pps 50k. 120 kpps of UDP for 5 s gets a rule. From 8 s on, 800 kpps of TCP last 15 s, and the
rule widens to it. That is 12.6 M packets over the limits, in 23 s from first to last.
Right: the record and the report say about that and name TCP as a vector, or mark their figures as lower bounds.
With --alert the row is alert-only. With --control the UDP is 300 kpps and there is no udp_pps.
"""

from answers_rig import *

VICTIM, UDP = "198.18.0.7", 300 if CONTROL else 120
ROW = f"acme,198.18.0.0/24,200k,{'' if CONTROL else '50k'},{'yes' if '--alert' in sys.argv else 'no'}\n"


def main():
    with Cluster("customer,prefix,host_pps,udp_pps,alert_only\n" + ROW) as cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 10
        traffic.play("udp", pace([VICTIM], "udp", UDP, onset, onset + 5))
        traffic.play("tcp", pace([VICTIM], "tcp", 800, onset + 8, onset + 23))
        sleep_until(onset + 45)
        [attack] = [it for it in must(cluster, "/attacks")["attacks"] if it["target"] == VICTIM + "/32"]
        fw(cluster, "attacks")
        print(report(cluster, attack["id"]))
        found, sent = must(cluster, "/attacks/" + attack["id"]), 1000 * (5 * UDP + 15 * 800)
        totals, vectors = found["totals"], [vector["key"] for vector in found["vectors"]]
        packets = totals["volume"]["packets"]
        return not totals["complete"] or (packets >= 0.9 * sent and "tcp" in vectors), (
            f"sent {sent} packets in 23 s; the record says {packets} in {totals['flood_seconds']} s, vectors {vectors}, complete: {totals['complete']}")


judged(main)
