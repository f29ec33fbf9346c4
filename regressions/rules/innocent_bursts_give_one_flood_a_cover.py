"""One host is flooded at three times its limit, just after its neighbours have had a burst that is well under theirs. Nothing fails.

The edge states 250 routes a second, as the manual says for a Cisco NCS 5500. The budget is the default, and no rule is in force.
1,000 hosts of one row each get 60% of a second's limit, in 0.3 s, from UDP port 443. The flood is from UDP port 5555.

Right: only the flooded address is filtered, since one flood is no storm.
With --control the neighbours' burst comes 5 s earlier.
"""

import time

from history_rig import Cluster, broken, finish, is_control, private_network
from load_rig import Traffic, record

VICTIM = "198.18.0.9"
NEIGHBOURS = [f"198.18.{n // 250}.{n % 250 + 1}" for n in range(1001) if n != 8]

private_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nalpha,198.18.0.0/16,100k,1G,1G\nother,198.19.0.0/24,10M,1G,1G\n")
with open(cluster.dir + "/floodwall.toml", "a") as file:
    file.write('edge = { kind = "simulated", routes_per_second = 250 }\n')
with cluster:
    traffic, bursts, first = Traffic(cluster, "198.19.0.1"), [record(host, ports=(443, 50000)) for host in NEIGHBOURS], []
    time.sleep(8)

    def burst(tick):
        first.append(tick)
        group = (tick - first[0]) // 30
        return bursts[250 * group:250 * group + 250] * 2

    traffic.play("bursts", burst)
    time.sleep(6.2 if is_control() else 1.2)
    traffic.play("flood", [record(VICTIM, ports=(5555, 4000))] * 3)
    time.sleep(12)
    if traffic.worst_lag > 0.1:
        broken(f"the router fell {traffic.worst_lag:.2f} s behind")
    rules = {rule["target"]: rule["matches"] for rule in cluster.get("/rules")["rules"]}
    finish(list(rules) == [VICTIM + "/32"], f"12 s into the flood on {VICTIM}, the rules are {rules}")
