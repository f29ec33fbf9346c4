"""Removing an idle nested row must not hide a flood on the row around it.

Input: two steady routers, one prompt and one that exports 3 s late with its records' own times. No fault. Each of acme's
/20s (limit 2M) and /24s (1M) holds another customer's row, which has no traffic at all. A reload removes those rows. Acme's
own addresses, which stay its own under the same limits, get evenly paced carpets:
  - 1.5 times the limit for one second, centred on the plan's first second, from the prompt router (F1);
  - 3 times the limit for 2.5 s, ending as the plan takes effect, from the late router (P1).
Right: all four are blocked.
With --control, the inner rows stay, and the reload adds an unrelated row.
"""

import time

import detect_rig as rig

HEADING = "customer,prefix,host_pps,subnet_pps,prefix_pps\n"
OUTER = "".join(f"acme,198.18.{16 * n}.0/20,200k,1M,2M\n" for n in range(2)) + "acme,198.19.0.0/20,200k,1M,20M\n"
INNER = "".join(f"leaver,198.18.{16 * n + 15}.0/24,200k,1M,2M\nleaver,198.19.{n}.250/32,200k,1M,2M\n" for n in range(2))
with rig.cluster(HEADING + OUTER + INNER) as cluster:
    prompt, late = rig.Router(cluster), rig.Router(cluster, lag=3)
    network, edge, floods = rig.Network(prompt, late), rig.Edge(cluster), {}
    network.settle(9)
    customers = HEADING + OUTER + (INNER + "new,198.19.99.0/24,1M,5M,5M\n") * rig.CONTROL
    code, plan = cluster.ask("controller-0", "/api/v1/reload", {"based_on": 1, "customers": customers})
    code == 200 or rig.broken(f"the reload was refused: {plan}")
    for n, (router, times, before, seconds) in enumerate([(prompt, 1.5, 0.5, 1), (late, 3, 2.5, 2.5)]):
        spread = [f"198.18.{16 * n + k % 12}.{k // 12 + 1}" for k in range(600)]
        for target, hosts, limit in (f"198.18.{16 * n}.0/20", spread, 2e6), (f"198.19.{n}.0/24", rig.hosts(f"198.19.{n}.1", 100), 1e6):
            network.play(router, hosts, "udp", times * limit, plan["from"] - before, seconds)
            floods[target] = f"{target} at {times} times for {seconds} s"
    time.sleep(plan["from"] + 9 - time.time())
    network.require_steady()
    missed = [text for target, text in floods.items() if not edge.first(target)]
    rig.finish(not missed, f"missed {missed}; alerts {rig.alerts(cluster)}; {edge.story(plan['from'])}")
