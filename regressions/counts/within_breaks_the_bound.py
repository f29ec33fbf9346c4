#!/usr/bin/env python3
"""A breakdown of a complete window, filtered to a part of a subnet.

Input: 4,000 records a second to one host, and one a second to each of 198.18.1.64 to .127. Nothing goes to 198.18.1.0/26.
Right (the contract: no count is above the truth by more than 0.1% of the total; docs/sketches.md: "The API refuses to
count a part of a subnet, such as a /26, when it could not keep the bound"): `/windows/EPOCH?within=198.18.1.0/26` and
`/series/seconds?within=198.18.1.0/26` show at most 0.1% of the total, or refuse, as `/windows/EPOCH/counts` does.
With --control the light hosts are in another /24.
"""

from counts_rig import CONTROL, Cluster, Router, broken, finish

PART = "198.18.1.0/26"
FLOWS = [("198.18.200.1", "tcp", 1, 100)] * 4000 + [(f"198.18.{2 if CONTROL else 1}.{host}", "udp", 1, 100) for host in range(64, 128)]

with Cluster("customer,prefix\nacme,198.18.0.0/16\n") as cluster:
    router, first = Router(cluster, lambda _: FLOWS), int(cluster.now()) + 8
    cluster.until(first + 15)
    judged, worst = 0, 0
    for epoch in range(first, first + 10):
        whole = cluster.must(f"/windows/{epoch}")
        if whole["status"] != "complete":
            continue
        judged, total = judged + 1, whole["total"]["packets"]
        code, window = cluster.get(f"/windows/{epoch}?by=customer&within={PART}")
        shown = [row["packets"] for row in window["rows"]] if code == 200 else []
        code, series = cluster.get(f"/series/seconds?from={epoch}&to={epoch + 1}&within={PART}")
        shown += [point["count"]["packets"] for point in (series["points"] if code == 200 else []) if point["count"]]
        refusal = cluster.get(f"/windows/{epoch}/counts", {"targets": [PART]})[0]
        print(epoch, "total", total, "truth", router.packets([epoch], PART), "shown", shown, "and /counts gives", refusal)
        worst = max([worst] + [(packets - router.packets([epoch], PART)) / total for packets in shown])
if not judged:
    broken("no window was complete")
finish(worst <= 0.001, f"in {judged} complete windows, {PART} was shown up to {100 * worst:.2f}% of the total above the truth")
