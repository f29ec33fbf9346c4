"""After an enforcer loses its disk at a full FlowSpec edge, a waiting rule takes the places that a working redirect keeps.

Input: budget = 10 and `redirect`. A rule on TCP, UDP and GRE is redirected and keeps three places, others take seven, and a rule
of two routes on a lower address waits. The enforcer restarts with an empty data folder, while GoBGP runs on. A reload then turns
the customer's `divert` off, so the rule steps down. With --control the folder is kept.

Right: "A rule that does not fit waits, and displaces nothing", and "A redirect keeps the places of its filter, so that it can
step back down" (docs/edges.md).
"""

import shutil

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,divert\nacme,198.19.0.0/16,40k,yes\nbolt,198.18.0.0/16,40k,\n",
                  [bgp_edge(more='flowspec = { redirect = "64500:100" }, exports_discarded = true')], settings={"budget": 10})
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the session")
    cluster.add("198.19.0.7", protocols=["tcp", "udp", "gre"])
    need(lambda: router.verdict("198.19.0.7") == "redirect", 10, "the redirect")
    cluster.add("198.18.0.1", protocols=["tcp", "udp", "gre", "esp"])
    cluster.add("198.18.0.2", protocols=["tcp", "udp", "gre"])
    need(lambda: len(router.flows()) == 8, 10, "the routes")
    cluster.add("198.18.0.3", protocols=["tcp", "udp"])
    time.sleep(3)
    cluster.stop("enforcer-0")
    if not CONTROL:
        shutil.rmtree(cluster.dir + "/data/enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(6)
    state = cluster.rules()["198.19.0.7/32"]["state"]
    cluster.edit(lambda text: text.replace(",yes", ","), "customers.csv")
    cluster.run("reload")
    need(lambda: cluster.rules()["198.19.0.7/32"]["mitigation"] == "filter", 10, "the step down")
    time.sleep(6)
    verdicts = {name: router.verdict("198.19.0.7", number) for name, number in (("tcp", 6), ("udp", 17), ("gre", 47))}
finish(state == "installed" and set(verdicts.values()) == {"drop"}, f"after the restart the rule is {state}, and after its step down the verdicts are {verdicts}")
