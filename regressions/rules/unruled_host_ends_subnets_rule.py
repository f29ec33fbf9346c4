"""A host's flood that gets no rule of its own is still its /24's traffic, and holds the /24's rule that drops it.

Input: limits of 200k for a host and 1M for a /24, and no fault. The edge exports what it drops, and posts no drops. A UDP carpet gets
the /24 a rule. An operator pauses blocking. The flood then goes to one address of the /24, at 4M, for good.
With --withdrawn there is no pause: the host gets a rule, which an operator withdraws since the /24's rule drops the same.
Right: the flood stays filtered. In the control there is no pause, and the host's own rule takes over.
"""

import sys
import time

from load_rig import Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish, wait_for

HOST, SUBNET = "198.18.1.2", "198.18.1.0/24"
with Cluster() as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    traffic.play("carpet", [record(f"198.18.1.{n}") for n in range(100, 140)])
    time.sleep(5)
    traffic.end("carpet")
    if list(cluster.rules()) != [SUBNET]:
        broken("not the expected rules")
    if not CONTROL and "--withdrawn" not in sys.argv:
        cluster.cli("rules", "pause")
    time.sleep(0 if "--at-once" in sys.argv else 15)
    traffic.play("host", [record(HOST, "udp", 40)])
    time.sleep(3)
    if "--withdrawn" in sys.argv:
        cluster.withdraw(cluster.rules()[HOST + "/32"])
    gone = wait_for(lambda: cluster.filters() == {}, 85, 0.1)
    back = gone and wait_for(cluster.filters, 20, 0.1)
    print([(rule["target"], rule["ended_because"]) for rule in cluster.history()], list(cluster.rules()), list(cluster.alerts()))
finish(gone is None, "the flood stayed filtered" if gone is None else
       f"the /24's rule ended {gone + 3:.0f} s into a flood at 4 times its limit; a filter was back after: {back}")
