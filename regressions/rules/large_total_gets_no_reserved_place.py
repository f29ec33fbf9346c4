"""The last tenth of the budget is for floods at ten times their limit, a customer's total included.

Input: a budget of 20, of which 18 are in use. A customer with `customer_pps` 50k gets 16 times that, half to a host in each of two rows.
Right: both hosts get the two reserved places within 3 s (R22, L2). In the control, all of the flood goes to one host.
"""

import time

from rules_rig import CONTROL, Cluster, finish, took, wait_for
from stream_rig import UDP_A, Edge

CUSTOMERS = """customer,prefix,host_pps,subnet_pps,prefix_pps,customer_pps
acme,198.18.50.0/24,5M,5M,5M,50k
acme,198.18.51.0/24,5M,5M,5M,
bolt,198.18.200.0/24,5M,5M,5M,
"""

with Cluster(CUSTOMERS, settings={"budget": 20}) as cluster:
    edge = Edge(cluster)
    for n in range(100, 118):
        cluster.block(f"198.18.200.{n}/32")
    time.sleep(8)
    edge.play("flood", ["198.18.50.9"] + ["198.18.51.9"] * (not CONTROL), 800_000, UDP_A)
    stopped = wait_for(lambda: not edge.passing("flood"), 30)
    rules, alerts = len(cluster.rules()), {target: it["reason"] for target, it in cluster.alerts().items()}
finish(stopped is not None and stopped < 3, f"16 times the total was stopped {took(stopped, 30)}, with {rules} of 20 rules in force; alerts {alerts}")
