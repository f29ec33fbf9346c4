"""A flood in an inner row is treated by that row's action, limit and hold, whatever cover lies around it.

Input: three customers each have a /18 with a /28 inside. The budget is full, so host floods get each a /24 around its /28. Those
floods end, and an operator frees the budget. A host in each /28 then gets four times its limit. The edge posts its drops and hides them.
  action: the /18 has `rate-limit 1G`, and the /28 `drop`. The flood has 160 Mbit/s.
  limit:  the flood goes on, at less than the /18's host limit.
  hold:   the flood lasts ten seconds, and the /28 has `hold` 300.
Right: the first flood is dropped within 3 s (B13, K4), the second never gets through (B19, R31), and the third's filter is there 70 s
after its end (R27). In the control the budget has room, so there are no covers.
"""

import time

from rules_rig import CONTROL, Cluster, broken, finish
from stream_rig import UDP_A, Edge

CUSTOMERS = """customer,prefix,host_pps,subnet_pps,prefix_pps,action,hold
action,198.18.0.0/18,300k,5M,20M,rate-limit 1G,
action,198.18.0.64/28,50k,5M,20M,drop,
limit,198.18.64.0/18,300k,5M,20M,,
limit,198.18.64.64/28,50k,5M,20M,,
hold,198.18.128.0/18,300k,5M,20M,,
hold,198.18.128.64/28,50k,5M,20M,,300
"""
SUBNETS = {"action": "198.18.0", "limit": "198.18.64", "hold": "198.18.128"}

with Cluster(CUSTOMERS, settings={"budget": 100 if CONTROL else 9}) as cluster:
    edge = Edge(cluster, hides=True, background="198.18.10.1")
    fillers = [cluster.block(f"198.18.20.{n}/32") for n in range(6)]
    time.sleep(8)
    edge.play("outer", [f"{subnet}.{n}" for subnet in SUBNETS.values() for n in (9, 200)], 6 * 700_000, UDP_A)
    time.sleep(5)
    if not CONTROL and not all(subnet + ".0/24" in edge.shown() for subnet in SUBNETS.values()):
        broken("no covers")
    edge.end("outer")
    for rule in fillers:
        cluster.withdraw(rule)
    for name, subnet in SUBNETS.items():
        began = edge.play(name, [subnet + ".70"], 200_000, UDP_A)
    time.sleep(10)
    edge.end("hold")
    time.sleep(70)
    last = {name: round(edge.passed_at.get(name, began) - began, 1) for name in ("action", "limit")}
    is_held, alerts = not edge.passing("hold"), list(cluster.alerts())
finish(max(last.values()) < 3 and is_held, f"the floods last got through after {last} s of 80; the hold of 300 s lasted 70 s: {is_held}; alerts {alerts}")
