"""A wide diversion turns an inner row's drop into a wider rule's rate limit, at a FlowSpec edge.

Input: a BGP edge with `redirect`. A customer's /20 has `divert = yes`, and its /24 inside that has not. The /24 has a rule that
drops everything, and the /21 around it a UDP rate limit of 10 Gbit/s. The /20 then gets a rule, which is diverted.
With --control the /20 has no `divert`.

Right: the /24's rule is `installed` and spares nothing, so the router goes on dropping UDP to it (E9, docs/escalation.md).
"""

from edges_rig import *

own_network()
rows = f"acme,198.18.0.0/20,200k,{'no' if CONTROL else 'yes'}\nacme,198.18.4.0/24,200k,no\n"
cluster = Cluster("customer,prefix,host_pps,divert\n" + rows, [bgp_edge(more='flowspec = { redirect = "64500:666" }')])
(_, router), HOST = cluster.gobgp(), "198.18.4.7"
with cluster:
    cluster.add("198.18.4.0/24")
    cluster.add("198.18.0.0/21", protocols=["udp"], rate_limit_bps=10**10)
    need(lambda: router.verdict(HOST) == "drop" and router.verdict("198.18.0.1") != "pass", 30, "the first rules")
    cluster.add("198.18.0.0/20", protocols=["tcp"])
    need(lambda: [rule["state"] for rule in cluster.rules().values()] == ["installed"] * 3, 20, "all three rules")
    time.sleep(2)
    after = router.verdict(HOST)
finish(after == "drop", f"with all rules installed, the router's action for UDP to the /24 went from 'drop' to '{after}'")
