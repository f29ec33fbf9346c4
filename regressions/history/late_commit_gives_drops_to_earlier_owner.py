"""Drops that came after a target changed hands belong to its new owner's record, even if the rule is committed late.

Input: a reload gives a /24 to another customer. A flood on one of its hosts begins 1.5 s before that takes effect, and lasts
10 s. The edge posts its drops of 1M a second. The controllers' syncs take 5 s, from just before the flood to its end.
Right: the first owner's record has about a second of drops, and the second owner's has the rest.
With --control, the disks are quick.
"""

import time

import history_rig as rig
import load_rig

ROWS, HOST = "customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", "198.18.7.7"
with rig.Cluster(ROWS, slow_disks=True) as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(6)
    code, plan = cluster.call("controller-0", "POST", "/reload", {"based_on": 1, "customers": ROWS + "next,198.18.7.0/24,100k\n"})
    code == 200 or rig.broken("the reload was refused")
    rig.sleep_until(plan["from"] - 2)
    cluster.slow_syncs(0 if rig.is_control() else 5000, *cluster.role("controller"))
    rig.sleep_until(plan["from"] - 1.5)
    traffic.play("flood", [load_rig.record(HOST, samples=10)])
    rig.wait_for(cluster.filters, 1.4) or rig.broken("the flood was not blocked")
    drops.rates[HOST + "/32"] = 1_000_000
    rig.sleep_until(plan["from"] + 8.5)
    traffic.end("flood")
    drops.rates.clear()
    cluster.slow_syncs(0, *cluster.role("controller"))
    time.sleep(22)
    totals = {it["customer"]: it["totals"] for it in cluster.get("/attacks")["attacks"]}
    set(totals) == {"acme", "next"} or rig.broken(f"the records are {totals}")
    story = ", ".join(f"{name} has {it['dropped']['packets']:,} drops (complete: {it['complete']})" for name, it in sorted(totals.items()))
    rig.finish(totals["acme"]["dropped"]["packets"] < 2_500_000, f"{story}; {drops.total:,} were posted, at most 1,500,000 of them in acme's time")
