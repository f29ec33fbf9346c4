"""A pulse that a site reports after a cut restarts the count of quiet seconds.

Input: two sites, each a collector and an edge. A flood of 5 s through the first gets a rule. 15 s later the second site is cut off for
25 s, and in that time gets a pulse of 8 s at 4 times the limit. The cut heals 20 s before the rule is due to end, and the pulse's windows become complete.
The edge exports what it drops and posts nothing. With --hidden it posts its drops and does not export them, and with --both it does both.
Only the nodes that see the pulse are cut off: the collector, the enforcer, or both.
Right: the rule stays for 60 s after the pulse. In the control there is no cut.
"""

import sys
import time

from history_rig import (
    Cluster,
    Drops,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
    wait_for,
)
from load_rig import Traffic, record

HOST, TARGET = "198.18.1.2", "198.18.1.2/32"
private_network()
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", 2, 1, 2) as cluster:
    first, second = (Traffic(cluster, "198.18.200.1", n, n) for n in range(2))
    drops, flood = Drops(cluster, "enforcer-1"), [record(HOST, "udp", 8)]
    time.sleep(8)
    sleep_until(first.play("flood", flood) + 5)
    first.end("flood")
    zero = time.time()
    if not cluster.rule(TARGET):
        broken("no rule")
    sleep_until(zero + 15)
    if not is_control():
        cluster.cut(["collector-1"] * ("--hidden" not in sys.argv) + ["enforcer-1"] * bool({"--hidden", "--both"} & set(sys.argv)), list(cluster.nodes))
    sleep_until(zero + 18)
    if "--hidden" not in sys.argv:
        second.play("flood", flood)
    if {"--hidden", "--both"} & set(sys.argv):
        drops.rates[TARGET] = 800_000
    sleep_until(zero + 26)
    second.end("flood")
    drops.rates.clear()
    sleep_until(zero + 40)
    cluster.heal()
    sleep_until(zero + 54)
    window = cluster.get(f"/windows/{int(zero) + 24}?by=host&limit=1")
    print("before the rule's end, a window of the pulse is", window["status"], window["rows"], cluster.rule(TARGET)["live"])
    wait_for(lambda: cluster.rule(TARGET) is False, 60, 0.2)
    took = time.time() - zero - 26
    print([(rule["target"], rule["ended_because"]) for rule in cluster.get("/rules/history")["rules"]])
finish(took > 59, f"the rule ended {took:.0f} s after the pulse")
