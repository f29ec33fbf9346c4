"""Two changes of owner that take effect in one second must not give two attack records one id.

Input: an edge drops 1 Mpps for a rule of acme's. Two reloads are made in the same second: the first gives the prefix to bob, and the
second to carol. So bob never has it. The drops go on for 12 s after that.
Right (U4, R1, A9): `/attacks` lists each id once, and a search for bob's attacks leads to nothing of carol's.
With --control the reloads are 2 s apart.
"""

import time

import history_rig as rig
import load_rig

HOST, FILE = "198.18.0.7", "customer,prefix,host_pps\n{},198.18.0.0/16,100k\n"
with rig.Cluster(FILE.format("acme")) as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(7)
    traffic.play("flood", [load_rig.record(HOST, samples=10)])
    rig.wait_for(lambda: cluster.rule(HOST + "/32"), 5) or rig.broken("the flood got no rule")
    drops.rates[HOST + "/32"] = 1_000_000
    rig.sleep_until(int(time.time()) + 3.05)
    for version, name in ((1, "bob"), (2, "carol")):
        if cluster.call("controller-0", "POST", "/reload", {"customers": FILE.format(name), "based_on": version})[0] != 200:
            rig.broken("the reload failed")
        time.sleep(2 if rig.is_control() else 0.3)
    time.sleep(22)
    attacks = cluster.get("/attacks")["attacks"]
    opened = [cluster.get("/attacks/" + it["id"]) for it in cluster.get("/attacks?customer=bob")["attacks"]]
listed = [(it["id"], it["customer"], (it["totals"]["volume"] or {}).get("packets")) for it in attacks]
rig.finish(len({it["id"] for it in attacks}) == len(attacks) and all(it["customer"] == "bob" for it in opened),
           f"listed: {listed}; bob's attacks open as those of {[it['customer'] for it in opened]}")
