"""While the budget has room, a flood on one address must block only that address.

Input: a budget of 9, and eight operator's rules. Two UDP floods share a /24 cover. The operator's rules are withdrawn, which
leaves 8 of 9 places free. Then a third host of that /24 gets a TCP flood.
Right: TCP is dropped for that host alone. In the control the operator's rules go first, so there is no cover.
"""

import time

from load_rig import Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish

with Cluster(settings={"budget": 9}) as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    own = [cluster.block(f"198.18.99.{n}") for n in range(8)]
    time.sleep(6)
    [cluster.withdraw(rule) for rule in own if CONTROL]
    traffic.play("udp", [record(f"198.18.1.{n}", samples=4) for n in (2, 200)])
    time.sleep(3)
    [cluster.withdraw(rule) for rule in own if not CONTROL]
    time.sleep(3)
    traffic.play("tcp", [record("198.18.1.77", "tcp", 4)])
    time.sleep(3)
    filters = {target: item["protocols"] for target, item in cluster.held().items()}
with_tcp = [target for target, protocols in filters.items() if "tcp" in protocols]
if not with_tcp:
    broken("the TCP flood has no filter")
finish(with_tcp == ["198.18.1.77/32"], f"with {len(filters)} of 9 places taken, the edge holds {filters}")
