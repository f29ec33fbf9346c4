"""A reload that leaves a FlowSpec edge short of routes takes off the floods that have grown large, and keeps ordinary ones.

Input: budget = 20, and twelve customers with a flood at twice their limit. Five seconds after the blocks, the three floods on
the highest addresses grow to 20 times. Ten seconds later a reload adds a trusted source, so each rule takes two routes.
With --control an unrelated rule is added and withdrawn before the reload, which makes the edge ask for advice again.

Right: "If a reload leaves the edge short of routes, ordinary floods give way first" (docs/bgp-routes.md).
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
rows = [f"c{n},198.19.{n}.0/24,50k" for n in range(12)] + ["idle,198.18.200.0/24,50k"]
cluster = Cluster("customer,prefix,host_pps\n" + "\n".join(rows) + "\n", [bgp_edge(more="flowspec = {}, exports_discarded = true")],
                  settings={"budget": 20})
_, router = cluster.gobgp()
large = [f"198.19.{n}.7" for n in (9, 10, 11)]
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    traffic.play("floods", [record(f"198.19.{n}.7") for n in range(12)])
    need(lambda: len(router.flows()) == 12, 20, "the blocks")
    time.sleep(5)
    traffic.play("growth", [record(host, samples=9, ports=(40001, 443)) for host in large])
    time.sleep(7)
    if CONTROL:
        cluster.withdraw(cluster.add("198.18.200.99"))
    time.sleep(3)
    cluster.set("trusted", '["198.51.100.0/24"]')
    start = time.time()
    cluster.run("reload")
    time.sleep(15)
    verdicts = {host: router.verdict(host) for host in large}
    ordinary = sum(router.verdict(f"198.19.{n}.7") == "drop" for n in range(9))
    log = [(round(at - start, 2), sign, str(route[0][1])) for at, sign, route, _ in router.log
           if at > start and str(route[0][1][0]) in large and 2 not in dict(route)]
finish(set(verdicts.values()) == {"drop"}, f"15 s after the reload {ordinary} ordinary floods are blocked, and the large ones have {verdicts}; their blocks changed as {log}")
