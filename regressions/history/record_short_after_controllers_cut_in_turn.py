"""An attack's total must be right, or marked, when each controller has been away for a different part of it.

Input: a flood gets a rule, and the edge then drops 1 Mpps for about 75 s. The three controllers are cut off one after another,
for 12 s each, with 8 s of full health between. So two controllers hear every second, and the merged curve has all of them.
Right (U6, N5): `totals.dropped` is what the edge reported, or `complete` is false.
With --control only the first two controllers are cut off.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"
rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(8)
    traffic.play("flood", [load_rig.record(HOST, samples=10)])
    rule = rig.wait_for(lambda: cluster.rule(HOST + "/32"), 5) or rig.broken("the flood got no rule")
    drops.rates[HOST + "/32"] = 1_000_000
    traffic.end("flood")
    time.sleep(6)
    for name in cluster.role("controller")[:2 if rig.is_control() else 3]:
        cluster.cut([name], list(cluster.nodes))
        time.sleep(12)
        cluster.heal()
        time.sleep(8)
    drops.rates.clear()
    time.sleep(12)
    record = cluster.get("/attacks/" + rule["id"])
totals, curve = record["totals"], sum((it["dropped"] or {"packets": 0})["packets"] for it in record["curve"])
rig.finish(not totals["dropped_complete"] or totals["dropped"]["packets"] >= 0.97 * drops.total,
           f"the edge reported {drops.total} packets and the curve adds up to {curve}; the total is {totals['dropped']['packets']}, "
           f"the volume {totals['volume']['packets']}, with complete={totals['dropped_complete']}")
