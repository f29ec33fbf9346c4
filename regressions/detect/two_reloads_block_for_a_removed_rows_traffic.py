"""A removed row's past traffic must not be judged as the outer row's when a second reload follows.

Input: one steady router and no fault. Four of bravo's /24s (limit 1M) have a steady 850k, and each holds another customer's /25
(limit 5M) with 3.5M. That customer leaves: its rows are removed, and its traffic stops before that takes effect. A second reload,
a second later, widens bravo's row from a /20 to a /19, with the same limits.
Right: nothing is blocked. No target was ever over 0.85 times the limit in force.
With --control, the second reload adds an unrelated row.
"""

import time

import detect_rig as rig

HEADING = "customer,prefix,host_pps,subnet_pps,prefix_pps\n"
OUTER = "bravo,198.19.0.0/20,200k,1M,20M\nacme,198.18.0.0/16,200k,1M,20M\n"
INNER = "".join(f"leaver,198.19.{n}.128/25,1M,5M,5M\n" for n in range(4))
with rig.cluster(HEADING + OUTER + INNER) as cluster:

    def reload(based_on, rows):
        code, plan = cluster.ask("controller-0", "/api/v1/reload", {"based_on": based_on, "customers": HEADING + rows})
        return plan["from"] if code == 200 else rig.broken(f"the reload was refused: {plan}")

    router = rig.Router(cluster, rate=4000)
    network, edge, leaving = rig.Network(router), rig.Edge(cluster), []
    for n in range(4):
        network.play(router, rig.hosts(f"198.19.{n}.1", 100), "tcp", 850_000)
        leaving.append(network.play(router, rig.hosts(f"198.19.{n}.129", 100), "tcp", 3_500_000))
    network.settle()
    first = reload(1, OUTER)
    for stream in leaving:
        stream.end = first - 0.5
    time.sleep(1)
    second = reload(2, OUTER + "new,198.19.99.0/24,1M,5M,5M\n" if rig.CONTROL else OUTER.replace("/20", "/19"))
    time.sleep(second + 5 - time.time())
    network.require_steady()
    rig.finish(not edge.seen, f"plans {second - first} s apart; {len(edge.seen)} of 4 innocent /24s were blocked: {edge.story(first)}")
