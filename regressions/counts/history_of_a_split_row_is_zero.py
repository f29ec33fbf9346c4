#!/usr/bin/env python3
"""A network's saved history after its row has been split in the customer file.

Input: acme has 198.18.0.0/16, and 198.18.128.0/17 gets steady traffic for a minute, which is saved as complete. A reload
then lists the same addresses as two rows, 198.18.0.0/17 and 198.18.128.0/17, and that saved minute is asked for with
`/series/minutes?within=198.18.128.0/17` and `export --within 198.18.128.0/17 --summary`.
Right (docs/api.md: "What is unknown is null or a 503, and never zero"; docs/sketches.md: the bound): the minute's true
packets; or the wider row's, with `network` saying so; or a gap; or a refusal. Not a complete point that is too low.
With --control the rows are split from the start, and the reload only adds another customer.
"""

import json

from counts_rig import CONTROL, Cluster, Router, broken, finish

WHOLE = "customer,prefix\nacme,198.18.0.0/16\n"
SPLIT = "customer,prefix\nacme,198.18.0.0/17\nacme,198.18.128.0/17\n"
HALF = "198.18.128.0/17"

with Cluster(SPLIT if CONTROL else WHOLE) as cluster:
    router, minute = Router(cluster, lambda _: [("198.18.200.1", "tcp", 10, 1000), ("198.18.0.1", "udp", 1, 100)]), cluster.first_minute
    if cluster.saved(minute)["status"] != "complete":
        broken("the minute is not complete")
    truth = router.packets(range(minute, minute + 60), HALF)
    cluster.reload(SPLIT + "bravo,198.19.0.0/24\n")
    whole = cluster.must(f"/minutes/{minute}?within={HALF}")
    code, series = cluster.get(f"/series/minutes?from={minute}&to={minute + 60}&within={HALF}")
    export = cluster.run("export", "--from", minute, "--to", minute + 60, "--within", HALF, "--summary", "--json")
print("/minutes:", whole["rows"])
print("/series/minutes:", code, series)
print("export:", export.returncode, export.stdout, export.stderr)
point = series["points"][0] if code == 200 else {"status": None}
shown = [point["count"]["packets"]] if point["status"] == "complete" else []
if export.returncode == 0 and (usage := json.loads(export.stdout))["saved_minutes"] > usage["partial_minutes"]:
    shown.append(usage["total"]["packets"])
finish(all(packets >= truth for packets in shown), f"{HALF} had {truth} packets in the saved minute; shown as complete: {shown}")
