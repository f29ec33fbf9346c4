"""A replica that missed a reload must not get a row blocked for the traffic of a customer that was carved out of it.

Input: two collectors. One replica, one collector and one controller are cut off from the rest, as when a site loses its link. Meanwhile a reload
gives a /22 of acme's /20 (limit 2M) to a new customer (limit 10M). Once that is in force, the new customer gets a steady 3M
through that site. Then the cut heals. Acme has no traffic at all.
Right: nothing is blocked.
With --control, there is no cut.
"""

import time

import history_rig as rig
import load_rig

rig.private_network()
ROWS = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/20,200k,1M,2M\nother,198.19.0.0/24,200k,1M,2M\n"
with rig.Cluster(ROWS, collectors=2) as cluster:
    router, _ = (load_rig.Traffic(cluster, "198.19.0.1", n, n) for n in range(2))
    time.sleep(6)
    leader = cluster.leader()
    site = ["aggregator-0-0", "collector-0", next(name for name in cluster.role("controller") if name != leader)]
    if not rig.is_control():
        cluster.cut(site, [name for name in cluster.nodes if name not in site])
    code, plan = cluster.call(leader, "POST", "/reload", {"based_on": 1, "customers": ROWS + "new,198.18.4.0/22,200k,5M,10M\n"})
    code == 200 or rig.broken(f"the reload was refused: {plan}")
    rig.sleep_until(plan["from"] + 2)
    router.play("usual", [load_rig.record(f"198.18.{4 + n % 4}.{n + 1}", "tcp") for n in range(30)])
    time.sleep(6)
    cluster.heal()
    filters = rig.wait_for(cluster.filters, 12)
    story = "; ".join(f"{target} on {item['protocols']} except {item['except']}" for target, item in filters.items())
    rig.finish(not filters, "after the cut healed, the edge blocked " + (story or "nothing"))
