"""A rule that a dead edge holds must not be freed by a limit which its flood is still far over.

Input: a flood of 1M packets a second, at 5 times the limit. The enforcer dies just after it has installed the filter, and the
router goes on dropping the flood. A reload raises the limit from 200k to 400k.
Right: the edge's share is unknown, so the rule is held (for ten minutes). The control has no reload.
"""

import time

from load_rig import Traffic, record
from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish, wait_for

with Cluster() as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(8)
    traffic.play("flood", [record("198.18.1.2", samples=10)])
    if wait_for(cluster.held, 3, 0.01) is None:
        broken("no filter")
    traffic.end("flood")  # hidden from here on
    time.sleep(0.3)
    cluster.kill("enforcer-0")
    time.sleep(8)
    print([(rule["state"], rule["live"]["held"]) for rule in cluster.rules().values()])
    if not CONTROL:
        cluster.must("/reload", {"customers": CUSTOMERS.replace("200k", "400k"), "based_on": 1})
    gone = wait_for(cluster.history, 80, 0.5)
    ends = [rule["ended_because"] for rule in cluster.history()]
finish(gone is None, "the rule was held" if gone is None else f"the rule ended {gone:.0f} s after the reload {ends}, with its edge dead and its flood at 2.5 times the new limit")
