"""One wide rule takes working rate limits off the routers and shuts out a large flood, while all say `installed`.

Input: budget = 100 and a BGP edge. 20 hosts in 198.18.1.0/24 have a rate limit on all protocols: 20 routes. An operator
then drops UDP to the /24, which by the manual takes one more route and a repetition for each host: 41. Then another
customer gets a flood of 40 times its limit. With --control the wide rule is on the next /24.

Right: a rule that is `installed` is in effect for all that it lists, a new rule displaces nothing, and the last tenth
is kept for the large flood.
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,50k\n",
                  [bgp_edge(more="flowspec = {}, exports_discarded = true")], settings={"budget": 100})
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    hosts = [f"198.18.1.{n}" for n in range(1, 21)]
    for host in hosts:
        cluster.add(host, rate_limit_bps=100_000_000)
    need(lambda: len(router.flows()) == 20, 20, "the rate limits")
    cluster.add("198.18.2.0/24" if CONTROL else "198.18.1.0/24", protocols=["udp"])
    time.sleep(7)
    traffic.play("large", [record("198.19.0.7", samples=2)] * 10)
    is_blocked = wait_for(lambda: router.verdict("198.19.0.7") == "drop", 10)
    time.sleep(1)
    rules = cluster.rules()
    open_hosts = [host for host in hosts if rules[host + "/32"]["state"] == "installed"
                  and any(router.verdict(host, protocol=number) == "pass" for number in (1, 6, 17, 47, 50, 132))]
    print({target: rule["state"] for target, rule in rules.items()}, cluster.api("/problems")["problems"])
    routes = len(router.flows())
finish(is_blocked and not open_hosts, f"{len(rules)} rules take {routes} routes; {len(open_hosts)} of 20 `installed` rate limits "
       f"let a protocol pass freely; the large flood is {'blocked' if is_blocked else 'NOT blocked after 10 s'}")
