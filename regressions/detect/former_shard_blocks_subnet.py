"""Floods on single addresses must not get their /24 because a reload has just moved it to another shard.

Input: three shards, one steady router and no fault. A reload gives twelve /24s of a /16 to another customer, with the same
limits (200k a host, 1M a /24). About 1.8 s after it takes effect, 30 hosts in each get twice their limit for 2 s.
Right: each host gets its own rule, and no /24 is blocked.
With --control, the reload gives away twelve other /24s.
"""

import time

import detect_rig as rig

ROWS = "customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,1M\n"
with rig.cluster(ROWS, shards=3) as cluster:
    router = rig.Router(cluster)
    network, edge = rig.Network(router), rig.Edge(cluster)
    network.settle()
    rows = "".join(f"reseller,198.18.{n + 100 * rig.CONTROL}.0/24,200k,1M\n" for n in range(12))
    code, plan = cluster.ask("controller-0", "/api/v1/reload", {"based_on": 1, "customers": ROWS + rows})
    code == 200 or rig.broken(f"the reload was refused: {plan}")
    for n in range(12):
        network.play(router, rig.hosts(f"198.18.{n}.1", 30), "udp", 30 * 400_000, plan["from"] + 1.72 + 0.015 * n, seconds=2)
    time.sleep(plan["from"] + 6 - time.time())
    network.require_steady()
    wide = sorted(target for target in edge.seen if not target.endswith("/32"))
    wide or len(edge.seen) == 360 or rig.broken(f"only {len(edge.seen)} hosts were blocked")
    rig.finish(not wide, f"{len(edge.seen) - len(wide)} hosts were blocked, and {len(wide)} whole /24s {wide}")
