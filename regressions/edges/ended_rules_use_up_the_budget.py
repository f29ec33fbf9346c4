"""Rules that have ended inside a standing wide rule keep their routes, until no new flood can be blocked.

Input: budget = 20 and a BGP edge. An operator drops UDP to acme's /16. Nineteen rules on hosts in it come and go, one
at a time. Then bolt gets a flood of 40 times its limit. With --control the hosts are outside the /16.

Right: one rule is in force, so the flood is blocked within 3 s; 10 s are allowed.
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,50k\n",
                  [bgp_edge(more="flowspec = {}, exports_discarded = true")], settings={"budget": 20})
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.19.200.1")
    cluster.add("198.18.0.0/16", protocols=["udp"])
    need(router.flows, 20, "the wide rule")
    for n in range(1, 20):
        rule = cluster.add(f"198.{19 if CONTROL else 18}.1.{n}", protocols=["udp"])
        time.sleep(0.5)
        cluster.withdraw(rule)
    time.sleep(3)
    traffic.play("large", [record("198.19.0.7", samples=2)] * 10)
    is_blocked = wait_for(lambda: router.verdict("198.19.0.7") == "drop", 10)
    rules, routes = len(cluster.rules()), len(router.flows())
finish(is_blocked, f"{rules} rules, {routes} routes; the flood is {'blocked' if is_blocked else 'NOT blocked after 10 s'}")
