"""A new never-block address goes on being dropped at a FlowSpec edge, though its rule lists it as spared and says `installed`.

Input: budget = 100 and a BGP edge. 20 hosts in 198.18.1.0/24 have a rate limit, and a rule drops UDP to the /24. Then
198.18.1.200 is added to `never_block`. With --control the hosts' rules drop instead of limiting.

Right: no action touches a never-block address.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()], settings={"budget": 100})
_, router = cluster.gobgp()
with cluster:
    cluster.add("198.18.1.0/24", protocols=["udp"])
    need(lambda: router.verdict("198.18.1.200") == "drop", 20, "the wide rule")
    for n in range(1, 21):
        cluster.add(f"198.18.1.{n}", **({} if CONTROL else {"rate_limit_bps": 100_000_000}))
    time.sleep(2)
    cluster.set("never_block", '["198.18.1.200"]')
    cluster.run("reload")
    need(lambda: cluster.rules()["198.18.1.0/24"]["except"], 15, "the new plan")
    time.sleep(10)
    verdict, rule, listed = router.verdict("198.18.1.200"), cluster.rules()["198.18.1.0/24"], cluster.filters()["198.18.1.0/24"]
finish(verdict == "pass", f"the router does `{verdict}` with the never-block address; the rule is {rule['state']}, and the edge lists it as sparing {listed['except']}")
