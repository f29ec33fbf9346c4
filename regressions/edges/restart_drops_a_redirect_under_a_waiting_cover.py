"""Restarting an enforcer at a full FlowSpec edge takes a working redirect off the routers, if its cover is waiting.

Input: budget = 10, `redirect`, and operators' rules that take nine routes. A UDP flood on 198.18.0.6, whose customer has
`divert = yes`, is redirected with the tenth. A TCP flood on 198.18.0.7 has to wait, so the two rules become a cover, which
has no room either. The enforcer is stopped with SIGTERM and started again. Both floods go on. With --control it is not restarted.

Right: a restarted enforcer keeps its filters (E1), and the traffic of a rule that gives way to a cover "stays blocked" (P3).
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
cluster = Cluster("customer,prefix,host_pps,divert\nacme,198.18.0.0/16,40k,yes\nbolt,198.19.0.0/16,40k,\n",
                  [bgp_edge(more='flowspec = { redirect = "64500:100" }, exports_discarded = true')], settings={"budget": 10})
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    cluster.add("198.19.0.1", protocols=["tcp", "udp", "gre", "esp", "other"])
    cluster.add("198.19.0.2", protocols=["tcp", "udp", "gre", "esp"])
    time.sleep(7)
    need(lambda: len(router.flows()) == 9, 20, "the operators' routes")
    traffic.play("first", [record("198.18.0.6")])
    need(lambda: router.verdict("198.18.0.6") == "redirect", 10, "the redirect")
    traffic.play("second", [record("198.18.0.7", "tcp")])
    need(lambda: "198.18.0.6/31" in cluster.rules(), 10, "the cover")
    time.sleep(3)
    need(lambda: router.verdict("198.18.0.6") == "redirect", 0, "the redirect under the cover")
    if not CONTROL:
        cluster.stop("enforcer-0")
        cluster.start("enforcer-0")
    time.sleep(20)
    verdict, routes = router.verdict("198.18.0.6"), len(router.flows())
finish(verdict == "redirect", f"20 s later the first flood's verdict is {verdict}, and the router has {routes} of 10 routes")
