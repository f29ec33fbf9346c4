"""At a FlowSpec edge with only its last tenth free, a redirect that GoBGP exports to nobody is `installed` every other second.

Input: a budget of 10, an export policy that rejects every route, eight plain rules, and a UDP rule for a customer with
`divert = yes`. With --control there are only five plain rules.

Right: "a route that an export policy keeps from every router is not carried" (docs/edges.md, E6), so the rule stays `pending`.
"""

from edges_rig import *

own_network()
rows = "customer,prefix,host_pps,divert\nacme,198.18.0.0/16,200k,yes\nbolt,198.19.0.0/16,200k,\n"
cluster = Cluster(rows, [bgp_edge(more='flowspec = { redirect = "64500:666" }')], settings={"budget": 10})
daemon, router = cluster.gobgp()
daemon.stop()
with open(daemon.path, "a") as out:
    out.write('[global.apply-policy.config]\ndefault-export-policy = "reject-route"\n')
daemon.start()
with cluster:
    need(lambda: router.is_up, 20, "the session")
    for n in range(5 if CONTROL else 8):
        cluster.add(f"198.19.0.{n + 1}", protocols=["udp"])
    cluster.add("198.18.0.7", protocols=["udp"])
    time.sleep(4)
    states = [(time.sleep(0.1), cluster.rules()["198.18.0.7/32"]["state"])[1] for _ in range(50)]
    if router.flows():
        broken("the policy let a route out")
finish("installed" not in states, f"the router has no route, and the rule was installed in {states.count('installed')} of 50 looks")
