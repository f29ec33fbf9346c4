"""One live poller that posts less once a flood is over is taken for a dead one, and its rule does not end.

Input: a FlowSpec edge. One program posts every second: a request for each of its two routers that has drops, and an empty list if
neither has. A flood lasts 25 s.
Right: the rule goes 60 to 65 s after the flood. With --control both routers' drops are in one request.
"""

from connectors_rig import *

HOST, PPS = "198.18.0.7", 1_000_000
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()])
_, router = cluster.gobgp()
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    start = flood(traffic, HOST, PPS, lambda: not router.flows())
    need(router.flows, 15, "a route")
    traffic.end(HOST)
    half = [{"target": HOST, "packets": PPS // 2, "bytes": PPS * 50}]
    for second in range(-25, 100):
        time.sleep(1 - (time.time() - start) % 1)
        for drops in [[]] if second >= 0 else [half * 2] if CONTROL else [half, half]:
            cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops})
        if not router.flows():
            break
    print(cluster.run("rules", "show", HOST))
finish(58 <= second <= 70, f"{second} s after the flood the route is {'still there' if second == 99 else 'gone'}")
