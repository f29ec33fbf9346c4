"""A cover must stay for as long as the rules that it replaced would have.

Input: a host limit of 200k and a budget of 1. A host has 140k of usual TCP, and gets 160k of UDP on top: 1.5 times its limit.
Its neighbour is flooded for 3 s, so the two share a cover for UDP. The edge drops the UDP, does not export it, and reports it.
Right: no second is quiet (140k seen and 160k dropped), so the host keeps a filter for the 90 s that its flood lasts.
The control has a budget of 10, so the host keeps its own rule.
"""

import time

from load_rig import record
from rules_rig import CONTROL, Cluster, Edge, broken, finish, wait_for

HOST, NEIGHBOUR = "198.18.1.2", "198.18.1.3"
with Cluster(settings={"budget": 10 if CONTROL else 1}) as cluster:
    edge = Edge(cluster)
    edge.traffic.play("usual", lambda tick: [record(HOST, "tcp", 1 + (tick % 5 < 2))])
    time.sleep(10)
    edge.flood("flood", [HOST], samples=2)
    full = edge.traffic.sources["flood"]
    edge.traffic.play("flood", lambda tick: full(tick) if tick % 5 else [])
    time.sleep(5)
    edge.flood("neighbour", [NEIGHBOUR])
    time.sleep(3)
    edge.end("neighbour")
    began, rules = time.time(), cluster.rules()
    print({target: (rule["origin"], rule["protocols"]) for target, rule in rules.items()})
    target = HOST + ("/32" if CONTROL else "/31")
    if target not in rules or rules[target]["protocols"] != ["udp"]:
        broken("not the expected rule")
    gone = wait_for(lambda: cluster.held().get(target, {}).get("rule_id") != rules[target]["id"], 80, 0.1)
    time.sleep(3)
    passed = [at for at in edge.passed["flood"] if at > began]
    print([(rule["target"], rule["ended_because"]) for rule in cluster.history()])
finish(gone is None, "the filter stayed" if gone is None else
       f"the cover ended {gone:.0f} s after the neighbour's flood, with the host at 1.5 times its limit, and the flood passed for {passed[-1] - passed[0]:.1f} s")
