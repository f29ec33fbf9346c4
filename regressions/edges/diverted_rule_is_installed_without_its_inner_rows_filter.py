"""A /46 has `divert = yes`, and the same customer's /48 inside it has not. One address in the /48 is never blocked. The /46 gets a UDP
rule, which is redirected outside the /48 and needs 82 filter routes. The budget is 60, and with --control 3,000.

Right (docs/escalation.md): an edge "goes on filtering" the inner row, and a rule "is `pending` until it has them all".
"""
from edges_rig import *

own_network()
rows = "customer,prefix,host_pps,divert\nacme,2001:db8:100::/46,200k,yes\nacme,2001:db8:100::/48,200k,no\n"
cluster = Cluster(rows, [bgp_edge(more='flowspec = { redirect = "64500:666" }')],
                  settings={"budget": 3000 if CONTROL else 60, "never_block": '["2001:db8:100::53/128"]'})
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the session")
    cluster.add("2001:db8:100::/46", protocols=["udp"])
    time.sleep(6)
    state, verdict = cluster.rules()["2001:db8:100::/46"]["state"], router.verdict("2001:db8:100::7")
    if router.verdict("2001:db8:101::7") != "redirect":
        broken("no redirect")
finish(state != "installed" or verdict == "drop", f"the rule is {state}, and the router's action for UDP to the inner row's host ::7 is '{verdict}'")
