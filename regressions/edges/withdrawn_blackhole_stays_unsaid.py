"""While GoBGP is down, a withdrawn blackhole stays on the routers, and floodwall says that the host is not blocked.

Input: GoBGP with the shipped files, whose routers keep their routes for two minutes, and BIRD as in the manual. A host is blackholed.
GoBGP is killed, and the operator withdraws the rule. With --control the enforcer is killed instead, which leaves the same route.
Right: 15 s later the rule is still listed as `withdrawing`, or `explain` says that the host may still be blocked (A10, R3).
"""

import signal

from bird_rig import Peering
from edges_rig import *

HOST = "198.18.0.1"
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge(more="flowspec = {}, " + BLACKHOLE)])
bird = Peering(cluster)
is_blackholed = lambda: f"unicast {HOST}/32" in bird.targets()
with cluster:
    cluster.add(HOST, mitigation="blackhole")
    need(is_blackholed, 40, "the blackhole")
    time.sleep(3)
    cluster.signal("enforcer-0", signal.SIGKILL) if CONTROL else bird.kill_gobgp()
    time.sleep(5)
    said = " ".join(cluster.run("rules", "withdraw", HOST).split())
    time.sleep(15)
    listed, verdict = list(cluster.rules()), cluster.api("/explain/" + HOST)["verdict"]
    is_blackholed() or broken("BIRD did not keep the route")
    finish(bool(listed) or not verdict.startswith("not blocked"), f"BIRD still blackholes it; withdraw said {said!r}; rules: {listed}; explain: {verdict}")
