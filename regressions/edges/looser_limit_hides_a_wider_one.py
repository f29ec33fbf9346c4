"""At a FlowSpec edge, a host's rate limit lifts a stricter rate limit on its /24 off that host.

Input: a BGP edge and an nftables edge. A /24 has a UDP rate limit of 1 Mbit/s, and a host in it gets one of 10 Gbit/s.
With --control the /24's rule is a drop.

Right: where a rate limit would hide a wider rule, that rule's routes are repeated (docs/bgp-routes.md), so the /24's rule, which
is `installed` and spares nothing, still holds for the host, as it does in nftables. Its two routes then share its rate.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge(), '{ kind = "nftables" }'])
(_, router), wire, HOST = cluster.gobgp(), Wire(), "198.18.0.7"
with cluster:
    cluster.add("198.18.0.0/24", protocols=["udp"], **{} if CONTROL else {"rate_limit_bps": 10**6})
    before = need(lambda: router.verdict(HOST) != "pass" and router.verdict(HOST), 30, "the wide rule")
    cluster.add(HOST, protocols=["udp"], rate_limit_bps=10**10)
    need(lambda: [rule["state"] for rule in cluster.rules().values()] == ["installed"] * 2, 20, "both rules")
    time.sleep(2)
    after, passed = router.verdict(HOST), sum(wire.passes(HOST, size=1400) for _ in range(2000))
    beside = router.verdict("198.18.0.8")
finish((after, beside) == ("drop" if CONTROL else "limit 500000",) * 2, f"the router's action for the host went from '{before}' to '{after}'; nftables passed {passed} of 2000 packets")
