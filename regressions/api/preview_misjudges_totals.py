"""`preview` of a customer's total names an alert, or nothing, for traffic that is then blocked, and gives a false peak.

Input: twenty seeded customers have three rows each, with steady UDP to one host of each row. Some rows are alert-only, and
some have a limit on UDP. Totals are previewed once a minute is saved, and are then applied.
With --control no row is alert-only or has such a limit.

Right: each outcome that the preview is sure of, past and present, is the cluster's own, and each peak's two ends hold the truth.
Only a customer with an alert-only row is left open in the present.
"""

import random

from answers_rig import *

chance = random.Random(1)
# Each customer's total in kpps, and for each row its traffic in kpps, whether it only alerts, and its limit on UDP.
CASES = [(100, [(150, not CONTROL, ""), (150, False, ""), (150, False, "")])] + [
    (chance.choice([100, 250, 1000]),
     [(chance.choice([10, 150]), chance.random() < 0.3 > CONTROL, "50k" * (chance.random() < 0.3 > CONTROL)) for _ in range(3)])
    for _ in range(19)]


def customers(is_proposed):
    return "customer,prefix,host_pps,alert_only,udp_pps,customer_pps\n" + "".join(
        f"c{n},198.18.{4 * n + place}.0/24,1M,{str(alerts).lower()},{f'{udp},{total}k' if is_proposed else ','}\n"
        for n, (total, rows) in enumerate(CASES) for place, (_, alerts, udp) in enumerate(rows))


def main():
    with Cluster(customers(False)) as cluster:
        traffic, onset = Traffic(cluster, "203.0.113.1"), int(time.time()) + 8
        for n, (_, rows) in enumerate(CASES):
            for place, (rate, *_) in enumerate(rows):
                traffic.play((n, place), pace([f"198.18.{4 * n + place}.7"], "udp", rate, onset, 2**32))
        wait_saved(cluster, (onset + 10) // 60 * 60)
        preview = must(cluster, f"/preview?from={onset - 600}", {"customers": customers(True)})
        reload(cluster, customers(True))
        time.sleep(12)
        real = {it["customer"]: outcome for kind, outcome in (("alerts", "alert"), ("rules", "block"))
                for it in must(cluster, f"/{kind}?limit=0")[kind] if it["level"] == "customer"}
    wrong = []
    for when in ("past", "now"):
        found = {it["customer"]: it for it in preview[when]["doubted"] + preview[when]["findings"] if it["level"] == "customer"}
        for n, (_, rows) in enumerate(CASES):
            it, truth = found.get(f"c{n}"), real.get(f"c{n}")
            said = it and ("doubt" if it.get("doubt") else "alert" if it["alert"] else "block")
            if said != truth and not (said == "doubt" and (when == "past" or any(alerts for _, alerts, _ in rows))):
                wrong.append(f"{when} c{n}: {said} for {truth}")
            elif it and not any(udp for *_, udp in rows):
                least, most = (end["packets"] / 1000 for end in (it["peak"], it.get("peak_at_most") or it["peak"]))
                if not 0.8 * least <= sum(rate for rate, *_ in rows) <= 1.2 * most:
                    wrong.append(f"{when} c{n}: a peak of {least} to {most} kpps")
    return not wrong, f"{len(real)} totals were crossed, and {len(wrong)} lines are false: {wrong}"


judged(main)
