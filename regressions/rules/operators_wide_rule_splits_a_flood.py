"""A host's drops under an operator's rule on its /24 and under its own rule are one flood, as under an automatic rule.

Input: a limit of 200k for a host, and no fault. A host gets a rule for UDP. An operator blocks TCP to its /24. The host goes on getting
150k of UDP and 150k of TCP: 1.5 times its limit. The edge drops both, does not export them, and posts the drops.
Right: no second is quiet for the host, so its rule stays. In the control there is no operator's rule, so the host's takes in TCP.
"""

import time

from rules_rig import CONTROL, Cluster, Edge, broken, finish, wait_for

HOST = "198.18.1.2"
with Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,1M\n") as cluster:
    edge = Edge(cluster)
    time.sleep(7)
    edge.flood("udp", [HOST])
    time.sleep(3)
    if not CONTROL:
        cluster.block("198.18.1.0/24", protocols=["tcp"])
    time.sleep(4)
    edge.flood("tcp", [HOST], "tcp")
    time.sleep(3)
    for protocol in ("udp", "tcp"):
        edge.flood(protocol, [HOST], protocol, samples=2)
        edge.traffic.play(protocol, lambda tick, full=edge.traffic.sources[protocol]: full(tick) if tick % 4 else [])
    began, rules = time.time(), cluster.rules()
    print({target: rule["protocols"] for target, rule in rules.items()})
    if len(rules) != (1 if CONTROL else 2):
        broken("not the expected rules")
    own = rules[HOST + "/32"]["id"]
    gone = wait_for(lambda: own not in {item["rule_id"] for item in cluster.filters().values()}, 72, 0.1) and time.time() - began
    time.sleep(4)
    passed = [at for name in ("udp", "tcp") for at in edge.passed.get(name, []) if at > began] or [0]
    print([(rule["target"], rule["ended_because"]) for rule in cluster.history()], {t: r["protocols"] for t, r in cluster.rules().items()})
finish(not gone, "the host's rule stayed" if not gone else
       f"the host's rule ended after {gone:.0f} s at 1.5 times its limit, and traffic passed for {max(passed) - min(passed):.1f} s")
