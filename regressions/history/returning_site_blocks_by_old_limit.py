"""A site that missed a reload must not get traffic blocked, when it returns, that is under the limit in force.

Input: two collectors. One replica, one collector and one controller are cut off from the rest, as when a site loses its link.
Meanwhile a reload raises a host's limit from 200k to 2M. Once that is in force, the host gets a steady 500k through that site.
Then the cut heals.
Right: nothing is blocked.
With --control, there is no cut.
"""

import time

import history_rig as rig
import load_rig

rig.private_network()
ROWS = "customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,{},5M\n"
with rig.Cluster(ROWS.format("200k"), collectors=2) as cluster:
    router, _ = (load_rig.Traffic(cluster, "198.18.9.1", n, n) for n in range(2))
    time.sleep(6)
    leader = cluster.leader()
    site = ["aggregator-0-0", "collector-0", next(name for name in cluster.role("controller") if name != leader)]
    if not rig.is_control():
        cluster.cut(site, [name for name in cluster.nodes if name not in site])
    code, plan = cluster.call(leader, "POST", "/reload", {"based_on": 1, "customers": ROWS.format("2M")})
    code == 200 or rig.broken(f"the reload was refused: {plan}")
    rig.sleep_until(plan["from"] + 2)
    router.play("usual", [load_rig.record("198.18.4.7", "tcp", samples=5)])
    time.sleep(6)
    cluster.heal()
    filters = rig.wait_for(cluster.filters, 12)
    time.sleep(3)
    rig.finish(not filters, f"after the cut healed, the edge blocked {list(filters)}; the listed rules are {[it['target'] for it in cluster.get('/rules')['rules']]}")
