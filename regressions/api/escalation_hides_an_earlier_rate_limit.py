"""A rule that escalates from a rate limit, and ends at the higher step, has totals that are short and marked complete.

Input: a row with `rate-limit 200M` and blackhole_pps 600k, behind routers that do not export what they drop. For 15 s, 250 kpps
pass and 250 kpps are posted as drops. The drops then rise to 750 kpps until the host is blackholed, and an operator later ends the rule.
Right: the volume is a lower bound, or at least nine tenths of what was sent.
With --control the row has no blackhole_pps.
"""

from answers_rig import *

VICTIM = "198.18.0.7"
ROW = f"acme,198.18.0.0/24,100k,rate-limit 200M,{'' if CONTROL else '600k'}\n"


def main():
    with Cluster("customer,prefix,host_pps,action,blackhole_pps\n" + ROW) as cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 10
        traffic.play("passed", pace([VICTIM], "udp", 250, onset, onset + 20))
        sleep_until(onset + 1)
        sent = 20 * 250_000
        for _ in rig.ticks(26, 0.2):
            packets = 50_000 if time.time() < onset + 15 else 150_000
            cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": VICTIM + "/32", "packets": packets, "bytes": 100 * packets}]})
            sent += packets
        sleep_until(onset + 40)
        [attack] = must(cluster, "/attacks")["attacks"]
        cluster.ask("controller-0", "/api/v1/rules/" + attack["id"], method="DELETE")
        sleep_until(onset + 50)
        found = must(cluster, "/attacks/" + attack["id"])
        packets, complete = found["totals"]["volume"]["packets"], found["totals"]["complete"]
        return not complete or packets >= 0.9 * sent, (
            f"{sent} packets were sent; the record says {packets}, complete: {complete}, last step: {found['mitigation']}")


judged(main)
