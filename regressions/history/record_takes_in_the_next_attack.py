"""An ended attack's record must not take in the next attack on the same address.

Input: a flood of 300 kpps lasts 5 s and gets a rule. One follower is then cut off from the other two controllers, and from nothing
else. The operator withdraws the rule. Ten seconds later a flood of 3 Mpps gets a new rule, and the edge drops it for 8 s. The cut heals.
No customer or prefix changes.
Right (U4, U6, N5): the first record still has a peak of 300 kpps, and no drops.
With --control nothing is cut.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"
rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(8)
    traffic.play("flood", [load_rig.record(HOST, samples=3)])
    time.sleep(5)
    traffic.end("flood")
    first, leader = cluster.rule(HOST + "/32") or rig.broken("the flood got no rule"), cluster.leader()
    time.sleep(12)
    if not rig.is_control():
        cluster.cut([next(name for name in cluster.role("controller") if name != leader)], cluster.role("controller"))
    if cluster.call(leader, "DELETE", f"/rules/{first['id']}?suppress_seconds=1")[0] != 200:
        rig.broken("the rule was not withdrawn")
    time.sleep(10)
    traffic.play("flood", [load_rig.record(HOST, samples=30)])
    rig.wait_for(lambda: HOST + "/32" in cluster.filters(), 5) or rig.broken("the second flood got no filter")
    drops.rates[HOST + "/32"] = 3_000_000
    time.sleep(8)
    traffic.end("flood")
    drops.rates.clear()
    cluster.heal()
    time.sleep(15)
    totals = [cluster.call(name, "GET", "/attacks/" + first["id"])[1]["totals"] for name in cluster.role("controller")]
worst = max(totals, key=lambda it: it["peak"]["packets"])
rig.finish(worst["peak"]["packets"] < 400_000 and not worst["dropped"]["packets"],
           f"the first attack, 5 s at 300 kpps, has peaks of {[it['peak']['packets'] for it in totals]} at the controllers: {worst}")
