"""A subnet's rule is judged on the addresses that its row owns, so a nested row's usual traffic must not hold it.

Input: no fault. acme has a /16 with 1M for a /24, and a row of its own for one busy server, with limits of 5M. The server gets
1.5M of UDP all the time. A UDP carpet of 5 s on other addresses gets the server's /24 a rule, which does not spare the server.
The edge posts its drops. With --exported it also exports them, so the cluster can see whose they are.
Right: the rule ends 60 to 65 s after the carpet. In the control the server's row has another customer's name.
"""

import sys
import time

from load_rig import record
from rules_rig import CONTROL, Cluster, Edge, broken, finish, wait_for

SERVER, SUBNET, WAIT = "198.18.1.53", "198.18.1.0/24", 100
ROWS = f"acme,198.18.0.0/16,200k,1M,20M\n{'other' if CONTROL else 'acme'},{SERVER}/32,5M,5M,5M\n"
with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\n" + ROWS) as cluster:
    edge = Edge(cluster)
    edge.flood("usual", [SERVER], samples=15)
    if "--exported" in sys.argv:
        edge.traffic.play("usual", lambda tick, left=edge.traffic.sources["usual"]: left(tick) or [record(SERVER, "udp", 15)])
    time.sleep(12)
    if cluster.rules():
        broken("the usual traffic got a rule")
    edge.flood("carpet", [f"198.18.1.{n}" for n in range(100, 140)], samples=1)
    time.sleep(5)
    edge.end("carpet")
    rules = cluster.rules()
    if list(rules) != [SUBNET]:
        broken(f"not the expected rules: {list(rules)}")
    print("except:", rules[SUBNET]["except"])
    took = wait_for(lambda: SUBNET not in cluster.rules(), WAIT, 0.5)
    live = cluster.rules().get(SUBNET, {}).get("live")
    silent = time.time() - edge.passed["usual"][-1]
finish(took is not None and took < 67, f"the rule ended {took:.0f} s after the carpet" if took else
       f"the rule stands {WAIT} s after the carpet, and the server has had no UDP for {silent:.0f} s: {live}")
