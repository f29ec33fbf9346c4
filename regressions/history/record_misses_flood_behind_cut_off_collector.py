"""An attack's record must not call seconds complete while it lacks what a cut-off collector saw in them.

Input: two collectors with a router each. Router 0 exports a flood of 300 kpps throughout, which gets a rule. Then collector-1
is cut off from the replicas for 12 s. In that time its router exports a further 3 Mpps to the same address, for 6 s.
The collector resends its counts afterwards, so those windows become complete and show 3.3 Mpps.
Right (U4, U6, B16): the record's curve and peak agree with the complete windows, or are marked as incomplete.
With --control nothing is cut.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"
rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", collectors=2) as cluster:
    first, second = (load_rig.Traffic(cluster, "198.18.9.1", n, n) for n in range(2))
    time.sleep(8)
    first.play("flood", [load_rig.record(HOST, samples=3)])
    rule = rig.wait_for(lambda: cluster.rule(HOST + "/32"), 5) or rig.broken("the flood got no rule")
    time.sleep(8)
    if not rig.is_control():
        cluster.cut(["collector-1"], cluster.role("aggregator"))
    time.sleep(4)
    epoch = int(second.play("wave", [load_rig.record(HOST, samples=30)])) + 3
    time.sleep(6)
    second.end("wave")
    time.sleep(2)
    cluster.heal()
    time.sleep(40)  # the recorder looks at a partial window again when it is 20 and 35 s old
    window = cluster.call("controller-0", "POST", f"/windows/{epoch}/counts", {"targets": [HOST]})[1]
    record = cluster.get("/attacks/" + rule["id"])
if window.get("status") != "complete":
    rig.broken(f"the window is not complete: {window}")
truth, point, totals = window["rows"][0]["packets"], next(it for it in record["curve"] if it["epoch"] == epoch), record["totals"]
is_low = lambda volume: (volume or {"packets": 0})["packets"] < 0.9 * truth
rig.finish(not (point["complete"] and is_low(point["seen"]) or totals["complete"] and is_low(totals["peak"])),
           f"the complete window has {truth} packets; the record has {point}, and a peak of {totals['peak']} with complete={totals['complete']}")
