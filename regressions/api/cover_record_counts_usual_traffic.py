"""Two hosts of one row get 20 s of UDP at three times their limit, and share a cover since the budget is 1. Forty other hosts
inside the cover have steady TCP, each at a tenth of the host limit, and far under the subnet's together.

Right: the cover's record lasts about 20 s, and its load is under 1 once the floods are over. The control has no such TCP.
"""

import sys
import time

from load_rig import Cluster, Traffic, record
from rig import broken, finish

with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,10.1.0.0/16,100k,2M,10M\n", settings={"budget": 1}) as cluster:
    traffic = Traffic(cluster, "10.1.9.1")
    if "--control" not in sys.argv:
        traffic.play("usual", lambda tick: [record(f"10.1.0.{(tick * 4 + n) % 40 + 10}", "tcp") for n in range(4)])
    time.sleep(10)
    traffic.play("flood", [record("10.1.0.1"), record("10.1.0.100")] * 3)
    time.sleep(20)
    traffic.end("flood")
    time.sleep(30)
    rules = cluster.ask("controller-0", "/api/v1/rules")[1]["rules"]
    if [rule["origin"] for rule in rules] != ["cover"]:
        broken(f"no cover: {rules}")
    live, totals = rules[0]["live"], cluster.ask("controller-0", "/api/v1/attacks/" + rules[0]["id"])[1]
    totals = totals.get("attack", totals)["totals"]
    print(cluster.cli("attacks"), cluster.cli("rules"))
    finish(19 <= totals["flood_seconds"] <= 22 and live["load"] < 1,
           f"30 s after 20 s of floods (12 M packets), the record has at least {totals['flood_seconds']} s and {totals['volume']['packets'] / 1e6:.1f} M packets, "
           f"from {totals['flood_from'] - rules[0]['detected_at'] // 1000} s, and the load is {live['load']} after {live['quiet_seconds']} quiet seconds")
