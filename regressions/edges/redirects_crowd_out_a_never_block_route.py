"""Redirected hosts inside a wider rule are counted short, so a never-block address stays blocked under an `installed` rule.

Input: a BGP edge with `redirect` and a budget of 20. Nine hosts are diverted for UDP floods, inside a rule that drops UDP to
their /16, and one other host has a rule. That takes all 20 routes. Then an address of the /16 is put on the never-block list.
With --control there are only eight diverted hosts.

Right: no rule touches a never-block destination (R19), and `/filters` lists what the edge drops now (E19).
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,divert\nacme,198.18.0.0/16,200k,\nacme,198.18.1.0/24,200k,yes\nbolt,198.19.0.0/16,200k,\n",
                  [bgp_edge(more='flowspec = { redirect = "64500:100" }')], settings={"budget": 20})
_, router = cluster.gobgp()
with cluster:
    time.sleep(2)
    for target in [f"198.18.1.{n}" for n in range(8 if CONTROL else 9)] + ["198.19.0.7", "198.18.0.0/16"]:
        cluster.add(target, protocols=["udp"])
    need(lambda: all(rule["state"] == "installed" for rule in cluster.rules().values()), 10, "the rules")
    cluster.set("never_block", '["198.18.0.53/32"]')
    cluster.run("reload")
    time.sleep(12)
    verdict, rule, routes = router.verdict("198.18.0.53"), cluster.rules()["198.18.0.0/16"], len(router.flows())
    problems = cluster.api("/problems")["problems"]
finish(verdict == "pass", f"12 s later the router says {verdict} for UDP to the never-block address, with {routes} routes; the rule is {rule['state']}, "
       f"except {rule['except']}; {len(problems)} problems")
