"""Restarting an enforcer at a full FlowSpec edge takes another customer's filter off, if a redirect's widening is waiting.

Input: budget = 10, `redirect`, a diverted UDP rule for acme, and nine plain rules for bolt. acme's rule is widened to three
protocols, which has to wait. The enforcer is stopped with SIGTERM and started again. With --control it is not restarted.

Right: a restarted enforcer keeps its filters (E1), and "a rule that does not fit waits, and displaces nothing" (docs/bgp-routes.md).
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,divert\nacme,198.18.0.0/16,200k,yes\nbolt,198.19.0.0/16,200k,\n",
                  [bgp_edge(more='flowspec = { redirect = "64500:100" }')], settings={"budget": 10})
_, router = cluster.gobgp()
hosts = [f"198.19.0.{n}" for n in range(1, 10)]
with cluster:
    for host in ["198.18.0.7"] + hosts:
        cluster.add(host, protocols=["udp"])
    need(lambda: len(router.flows()) == 10, 20, "the routes")
    cluster.add("198.18.0.7", protocols=["udp", "tcp", "gre"])
    time.sleep(3)
    need(lambda: len(router.flows()) == 10, 0, "the routes after the widening")
    if not CONTROL:
        cluster.stop("enforcer-0")
        cluster.start("enforcer-0")
    time.sleep(15)
    lost, routes = [host for host in hosts if router.verdict(host) != "drop"], len(router.flows())
finish(not lost, f"15 s later these have lost their filters: {lost}; the router has {routes} of 10 routes")
