"""A silent router that carried the whole flood holds its rule, also after the rule's target has moved to another shard.

Input: three shards, and an edge that exports what it drops and posts nothing. Eight hosts get 5% of their limit through each of two routers all
the time, and a flood at 4 times through the first for 5 s. In the lull a reload gives each host's /24 a row of its own with the same limits, which
puts some of them on other shards. 15 s later that router's export stops arriving.
Right: no later second is quiet, so every rule stays. In the control there is no reload.
"""

import time

from load_rig import Traffic, record
from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish

HOSTS = [f"198.18.{n}.2" for n in range(8)]
with Cluster(shards=3) as cluster:
    carrier, other = (Traffic(cluster, "198.18.200.1", n) for n in range(2))
    for router in (carrier, other):
        router.play("usual", lambda tick: [record(host, "tcp") for host in HOSTS if tick % 10 == 0])
    time.sleep(8)
    carrier.play("floods", [record(host, "udp", 8) for host in HOSTS])
    time.sleep(5)
    carrier.end("floods")
    if len(cluster.rules()) != 8:
        broken("not the expected rules")
    if not CONTROL:
        rows = "".join(f"acme,198.18.{n}.0/24,200k,1M,20M\n" for n in range(8))
        cluster.must("/reload", {"customers": CUSTOMERS + rows, "based_on": cluster.must("/plans/current")["version"]})
    time.sleep(15)
    carrier.is_over, silent_at = True, time.time()
    time.sleep(70)
    print("held:", {target: rule["live"]["held"] for target, rule in cluster.rules().items()})
    print("missing:", cluster.must(f"/windows/{int(silent_at) + 30}")["missing"])
    ended = {rule["target"]: round(rule["ended_at"] / 1000 - silent_at) for rule in cluster.history()}
finish(not ended, f"{len(ended)} of 8 rules ended on quiet, so many seconds into the silence: {ended}" if ended else "every rule stayed")
