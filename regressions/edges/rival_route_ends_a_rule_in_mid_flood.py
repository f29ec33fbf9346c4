"""If one of a rule's FlowSpec routes loses to another route in GoBGP, the rule ends in the middle of its flood.

Input: a BGP edge whose routers do not export what they discard, and whose counters are posted every second. A flood of
1 Mpps of UDP and 1 Mpps of TCP gets a rule, and goes on. An operator then discards the host's UDP by hand in the same
GoBGP, with local preference 200. floodwall's TCP route is still in force, and its drops are posted throughout.
With --control nobody adds a route.

Right: a rule ends only after 60 quiet seconds, so it is still there after 90 s, and the TCP never gets through.
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()])
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    passing = lambda: [name for name, number in (("tcp", 6), ("udp", 17)) if router.verdict("198.18.0.7", number) == "pass"]
    traffic.play("flood", lambda _: [record("198.18.0.7", name) for name in passing()] * 10)
    need(lambda: not passing(), 5, "the block")
    time.sleep(1)
    first, start = cluster.rules()["198.18.0.7/32"]["id"], time.time()
    if not CONTROL:
        sh("gobgp", *["global", "rib", "add", "-a", "ipv4-flowspec", "match", "destination", "198.18.0.7/32", "protocol", "udp", "then", "discard", "local-pref", "200"])
    while time.time() - start < 90 and not cluster.api("/rules/history")["rules"]:
        time.sleep(1 - (time.time() - start) % 1)
        reply = cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": "198.18.0.7/32", "packets": 1e6, "bytes": 1e8}]})
    took, ended = time.time() - start, cluster.api("/rules/history")["rules"]
    print("the last post:", reply, "routes withdrawn:", sum(sign == "-" for _, sign, *_ in router.log))
finish(not ended, f"after {took:.0f} s of a flood at 10 times the limit, its rule " + (f"ended: {ended[0]['ended_because']}" if ended else "stands"))
