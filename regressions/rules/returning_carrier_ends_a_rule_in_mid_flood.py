"""A rule must not end while its flood is back, in a short gap of a carrier that has yet to show anything.

Input: floods of twice the limit on eight hosts come by two routers at two collectors and by two edges, an eighth by the second of each.
They end a second apart. 55 s after the first has ended, something is missing for 8 s, and 1 s later all are back in full by that way.
  --collector  the second collector is killed, and starts again.
  --templates  the same on an empty disk, and its router's next templates come 10 s later.
  --router     the second router's export is lost.
  --both       the second collector is killed, and its router's export is lost for 6 s longer.
  --edge       the second enforcer is killed. Only its drops show the floods.
Right: no rule ends.
With --control nothing is missing.
"""

import sys
import time

from history_rig import (
    Cluster,
    Drops,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
    wait_for,
)
from load_rig import Traffic, record

HOSTS = [f"198.18.{n}.7" for n in range(8)]
MODE = next((it[2:] for it in sys.argv[2:] if it != "--control"), "templates")

private_network()
with Cluster("customer,prefix,host_pps,prefix_pps\nacme,198.18.0.0/16,400k,1G\nother,192.168.0.0/16,1G,1G\n", collectors=2, enforcers=2) as cluster:
    routers = [Traffic(cluster, f"192.168.{n}.1", number=n, collector=n) for n in range(2)]
    edges = [Drops(cluster, name) for name in cluster.role("enforcer")]
    time.sleep(8)
    for host in HOSTS:
        routers[0].play(host, [record(host)] * 7)
        routers[1].play(host, [record(host)])
    wait_for(lambda: all(cluster.rule(it + "/32") for it in HOSTS), 20) or broken("the floods got no rules")
    ids = {it["id"]: it["target"] for it in cluster.get("/rules")["rules"]}
    for edge, pps in zip(edges, (700_000, 100_000), strict=True):
        edge.rates.update({it + "/32": pps for it in HOSTS if MODE == "edge"})
    over = time.time() + 8
    for number, host in enumerate(HOSTS):
        sleep_until(over + number)
        for it in routers:
            it.end(host)
        for it in edges:
            it.rates.pop(host + "/32", None)
    sleep_until(over + 55)
    node = {"edge": "enforcer-1", "router": None}.get(MODE, "collector-1")
    router = routers[1].router
    if not is_control():
        node and cluster.kill(node)
        if MODE in ("router", "both"):
            router.send = lambda *_: None
        if MODE == "templates":
            cluster.change_disk(node, "empty")
            router.templates_at = over + 72
    sleep_until(over + 56)
    for host in HOSTS:
        if MODE == "edge":
            edges[1].rates[host + "/32"] = 800_000
        else:
            routers[1].play(host, [record(host)] * 8)
    ended = {}

    def watch(until):
        while time.time() < over + until:
            filters = cluster.filters()
            for rule, target in ids.items():
                if filters is not None and filters.get(target, {}).get("rule_id") != rule:
                    ended.setdefault(target, round(time.time() - over - 56, 1))
            time.sleep(0.1)

    watch(63)
    if not is_control():
        node and cluster.start(node)
        watch(69 if MODE == "both" else 0)
        vars(router).pop("send", None)
    watch(82)
    why = [it["ended_because"] for it in cluster.get("/rules/history")["rules"]]
    finish(not ended, f"{len(ended)} of 8 rules ended, so many seconds after their floods were back: {ended} {why}")
