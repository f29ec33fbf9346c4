"""A rule that ends before its prefix changes hands must leave no record with the next owner.

Input: acme has a rule. A reload gives its prefix to bob, which takes effect six seconds later. One second after the reload, the
operator withdraws the rule.
Right (U4, G6): bob has no attack on record, and acme's record ends when the rule did.
With --control the rule is withdrawn just before the reload.
"""

import time

import history_rig as rig
import load_rig

HOST, FILE = "198.18.0.7", "customer,prefix,host_pps\n{},198.18.0.0/16,100k\n"
with rig.Cluster(FILE.format("acme")) as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(7)
    traffic.play("flood", [load_rig.record(HOST, samples=10)])
    time.sleep(3)
    traffic.end("flood")
    rule = cluster.rule(HOST + "/32") or rig.broken("the flood got no rule")
    steps = [("POST", "/reload", {"customers": FILE.format("bob"), "based_on": 1}), ("DELETE", "/rules/" + rule["id"])]
    for step in steps[::-1] if rig.is_control() else steps:
        time.sleep(1)
        if cluster.call("controller-0", *step)[0] != 200:
            rig.broken(f"{step} failed")
    time.sleep(15)
    ended = cluster.get("/rules/history")["rules"][0]
    records = {it["customer"]: it for it in cluster.get("/attacks")["attacks"] if it["id"].startswith(rule["id"])}
rig.finish(list(records) == ["acme"] and records["acme"]["ended_at"] == ended["ended_at"],
           f"in ms from the rule's end, the records span {({name: (it['detected_at'] - ended['ended_at'], it['ended_at'] - ended['ended_at']) for name, it in records.items()})}; "
           f"the history gives the rule to {ended['customer']}")
