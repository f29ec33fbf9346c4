"""When a nested row is removed, its past traffic must not be judged as the outer row's.

Input: one steady router and no fault. Acme's /20 has a limit of 2M and a steady 1.7M. A /22 inside it is another customer's,
with a limit of 5M and a steady 3.5M. That customer leaves: its row is removed, and its traffic stops 1.5 s before that takes
effect. There are four such pairs, and four more of a /24 (1M) with another customer's /25 in it.
Right: nothing is blocked. No target was ever over 0.85 times the limit that was in force.
With --control, the inner rows stay, and the reload changes something else.
"""

import time

import detect_rig as rig

HEADING = "customer,prefix,host_pps,subnet_pps,prefix_pps\n"
OUTER = "".join(f"acme,198.18.{16 * n}.0/20,200k,1M,2M\n" for n in range(4)) + "bravo,198.19.0.0/20,200k,1M,20M\n"
INNER = "".join(f"leaver,198.18.{16 * n + 4}.0/22,1M,5M,5M\nleaver,198.19.{n}.128/25,1M,5M,5M\n" for n in range(4))
spread = lambda first: [f"198.18.{first + n % 4}.{n // 4 + 1}" for n in range(800)]
with rig.cluster(HEADING + OUTER + INNER) as cluster:
    router = rig.Router(cluster, rate=4000)
    network, edge, leaving = rig.Network(router), rig.Edge(cluster), []
    for n in range(4):
        network.play(router, spread(16 * n), "tcp", 1_700_000)
        network.play(router, rig.hosts(f"198.19.{n}.1", 100), "tcp", 850_000)
        leaving.append(network.play(router, spread(16 * n + 4), "tcp", 3_500_000))
        leaving.append(network.play(router, rig.hosts(f"198.19.{n}.129", 100), "tcp", 3_500_000))
    network.settle()
    customers = HEADING + OUTER + (INNER + "new,198.19.99.0/24,1M,5M,5M\n") * rig.CONTROL
    code, plan = cluster.ask("controller-0", "/api/v1/reload", {"based_on": 1, "customers": customers})
    code == 200 or rig.broken(f"the reload was refused: {plan}")
    for stream in leaving:
        stream.end = plan["from"] - 1.5
    time.sleep(plan["from"] + 6 - time.time())
    network.require_steady()
    rig.finish(not edge.seen, f"{len(edge.seen)} of 8 innocent targets were blocked: {edge.story(plan['from'])}")
