"""A cover that a full FlowSpec edge has no room for ends in mid-flood, and takes its member's working filter with it.

Input: budget = 10, and operators' rules that take nine routes. A lasting UDP flood on 198.18.0.6 is blocked with the tenth.
The router does not export what it discards, and posts each route's counters every second. A TCP flood on 198.18.0.7 comes
for eight seconds and has to wait, so the two rules become a cover. That has no room either, and the edge keeps the first
filter in its place. Another customer's lasting flood then waits too. With --hidden no counters are posted. With --control
there is no TCP flood.

Right: a rule ends only after 60 quiet seconds, and the traffic of one that gives way to a cover "stays blocked" (P3, B19).
"""

from edges_rig import *
from load_rig import Traffic, record

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\nbolt,198.19.0.0/16,100k\n", [bgp_edge()], settings={"budget": 10})
_, router = cluster.gobgp()
passed = []


def flood(_):
    if router.verdict("198.18.0.6") == "drop":
        return []
    passed.append(time.time())
    return [record("198.18.0.6", ports=(40000 + n, 443)) for n in range(3)]


def post():
    while True:
        time.sleep(1 - time.time() % 1)
        nets = {route[0][1] for route in router.flows() if ipaddress.ip_address("198.18.0.6") in route[0][1]}
        drops = [{"target": str(net), "packets": 300_000, "bytes": 30_000_000} for net in sorted(nets)[-1:]]
        cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops})


with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    cluster.add("198.19.0.1", protocols=["tcp", "udp", "gre", "esp", "other"])
    cluster.add("198.19.0.2", protocols=["tcp", "udp", "gre", "esp"])
    if "--hidden" not in sys.argv:
        threading.Thread(target=post, daemon=True).start()
    time.sleep(7)
    need(lambda: len(router.flows()) == 9, 20, "the operators' routes")
    traffic.play("lasting", flood)
    need(lambda: router.verdict("198.18.0.6") == "drop", 10, "the block")
    time.sleep(4)
    start = time.time()
    if not CONTROL:
        traffic.play("short", [record("198.18.0.7", "tcp", ports=(40000 + n, 443)) for n in range(3)])
    time.sleep(8)
    traffic.end("short")
    traffic.play("waiting", [record("198.19.9.9", ports=(40000 + n, 443)) for n in range(2)])
    print("rules:", {target: rule["state"] for target, rule in cluster.rules().items()}, "filters:", list(cluster.filters()))
    leaked = wait_for(lambda: [at for at in passed if at > start], 80, 0.5)
    time.sleep(10)
    verdict = router.verdict("198.18.0.6")
    print("ended:", [(rule["target"], rule["ended_because"]) for rule in cluster.api("/rules/history")["rules"]])
finish(not leaked, f"the steady flood at 3 times its limit was let through after {leaked[0] - start:.0f} s, and 10 s later the verdict is {verdict}"
       if leaked else "the steady flood stayed blocked for 88 s")
