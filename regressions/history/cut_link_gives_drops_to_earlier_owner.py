"""Drops that came after a target changed hands are not in its earlier owner's record, even if a controller heard late of the change.

Input: a host is flooded, and the edge posts its drops of 1M a second. A reload gives its /24 to another customer. The link between the leader
and one follower is cut from just before the reload until 10 s later.
Right: the two owners' records add up to the drops that were posted. In the control there is no cut.
"""

import os
import time

import history_rig as rig
import load_rig

ROWS, HOST = "customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", "198.18.7.7"
rig.private_network()
with rig.Cluster(ROWS) as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(8)
    traffic.play("flood", [load_rig.record(HOST, samples=10)])
    rig.wait_for(cluster.filters, 3) or rig.broken("the flood was not blocked")
    drops.rates[HOST + "/32"], began = 1_000_000, time.time()
    time.sleep(2)
    leader = cluster.leader()
    follower, third = (name for name in cluster.role("controller") if name != leader)
    if not rig.is_control():
        cluster.cut([follower], [leader] + [third] * bool(os.environ.get("BOTH")))
    code, plan = cluster.call(leader, "POST", "/reload", {"based_on": 1, "customers": ROWS + "next,198.18.7.0/24,100k\n"})
    code == 200 or rig.broken("the reload was refused")
    time.sleep(int(os.environ.get("CUT", "10")))
    cluster.heal()
    time.sleep(5)
    traffic.end("flood")
    drops.rates.clear()
    time.sleep(25)
    totals = {it["customer"]: it["totals"] for it in cluster.get("/attacks")["attacks"]}
    set(totals) == {"acme", "next"} or rig.broken(f"the records are {totals}")
    story = ", ".join(f"{name} has {it['dropped']['packets']:,} drops (complete: {it['complete']})" for name, it in sorted(totals.items()))
    own = int((plan["from"] - began) * 1e6)
    rig.finish(totals["acme"]["dropped"]["packets"] < own + 1_500_000, f"{story}; {drops.total:,} were posted, {own:,} of them in acme's time")
