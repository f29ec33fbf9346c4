"""A host's drops under a cover and under its own rule are one flood.

Input: a host limit of 200k and a budget of 2. Beside an operator's rule, two UDP floods share a cover. That rule is withdrawn, which frees a place.
One covered host then gets 400k of TCP as well, and settles at 150k of UDP and 150k of TCP: 1.5 times its limit.
The edge drops both, does not export them, and posts the drops.
Right: no second is quiet, so the host keeps its filters. In the control the place is not freed, so the cover takes in TCP.
"""

import time

from rules_rig import CONTROL, Cluster, Edge, broken, finish, wait_for

HOST = "198.18.1.2"
with Cluster(settings={"budget": 2}) as cluster:
    edge = Edge(cluster)
    time.sleep(8)
    other = cluster.block("198.18.99.1/32")
    edge.flood("udp", [HOST, "198.18.1.3"])
    time.sleep(4)
    if not CONTROL:
        cluster.withdraw(cluster.rules()["198.18.99.1/32"])
    time.sleep(20)
    edge.flood("tcp", [HOST], "tcp")
    time.sleep(4)
    for protocol in ("udp", "tcp"):
        edge.flood(protocol, [HOST], protocol, samples=2)
        edge.traffic.play(protocol, lambda tick, full=edge.traffic.sources[protocol]: full(tick) if tick % 4 else [])
    began, rules = time.time(), cluster.rules()
    print({target: (rule["origin"], rule["protocols"]) for target, rule in rules.items()})
    if "198.18.1.2/31" not in rules:
        broken("no cover")
    ids = {rule["id"] for rule in rules.values()}
    gone = wait_for(lambda: not ids <= {item["rule_id"] for item in cluster.filters().values()}, 80, 0.1)
    time.sleep(5)
    passed = [at for name in ("udp", "tcp") for at in edge.passed[name] if at > began] or [0]
    print([(rule["target"], rule["ended_because"]) for rule in cluster.history()], {t: r["protocols"] for t, r in cluster.rules().items()})
finish(gone is None, "the filters stayed" if gone is None else
       f"a rule ended after {gone:.0f} s with the host at 1.5 times its limit, and traffic passed for {max(passed) - min(passed):.1f} s")
