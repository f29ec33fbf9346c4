"""An upgrade from 0.4.0 withdraws working redirects from routers that are far under their budget.

Input: a FlowSpec edge with `redirect` and a budget of 100. Under 0.4.0 (`floodwall-0.4.0` on the PATH), 70 hosts of 70
customers with `divert = yes` have UDP rules, which take 70 routes. Every node is then upgraded, as docs/upgrading.md says.
With --control there are 45.

Right: the edges keep their filters throughout an upgrade (O9).
"""

import shutil

from edges_rig import *

own_network()
hosts = [f"198.18.{n}.7" for n in range(45 if CONTROL else 70)]
new, sys.argv[1] = os.path.abspath(sys.argv[1]), shutil.which("floodwall-0.4.0") or broken("floodwall-0.4.0 is not on the PATH")
rows = "".join(f"c{n},198.18.{n}.0/24,200k,yes\n" for n in range(70))
cluster = Cluster("customer,prefix,host_pps,divert\n" + rows, [bgp_edge(more='flowspec = { redirect = "64500:100" }')], settings={"budget": 100})
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the session")
    time.sleep(2)
    for host in hosts:
        cluster.add(host, protocols=["udp"])
    need(lambda: all(router.verdict(host) == "redirect" for host in hosts), 10, "the redirects")
    before = len(router.flows())
    time.sleep(2)
    cluster.binary = new
    for name in cluster.nodes:
        cluster.stop(name)
    for name in cluster.nodes:
        cluster.start(name)
    cluster.wait_ready()
    time.sleep(10)
    rules, routes = cluster.rules(), len(router.flows())
    lost = [rules[host + "/32"]["state"] for host in hosts if router.verdict(host) == "pass"]
finish(not lost, f"UDP passes to {len(lost)} of {len(hosts)} hosts ({set(lost)}); the router had {before} routes and has {routes}, of 100")
