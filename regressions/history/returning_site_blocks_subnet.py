"""A site that was cut off must not get a /24 blocked when it returns, for floods on single addresses that have their rules.

Input: two collectors with a steady router each. One replica, one collector and one controller are cut off from the rest for
20 s, as when a site loses its link. After 5 s, twenty hosts of a /24 get 2.5 times their limit (200k a host, 1M a /24), a
fifth of it through the router of that site. The majority blocks each host. The floods go on, and the cut heals.
Right: the /24 is never blocked.
With --control, there is no cut.
"""

import time

import history_rig as rig
import load_rig

rig.private_network()
with rig.Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,1M\n", collectors=2) as cluster:
    routers = [load_rig.Traffic(cluster, "198.18.9.1", n, n) for n in range(2)]
    time.sleep(6)
    site = ["aggregator-0-0", "collector-0", next(name for name in cluster.role("controller") if name != cluster.leader())]
    if not rig.is_control():
        cluster.cut(site, [name for name in cluster.nodes if name not in site])
    time.sleep(5)
    for router, samples in zip(routers, (1, 4)):
        router.play("floods", [load_rig.record(f"198.18.0.{n + 1}", samples=samples) for n in range(20)])
    time.sleep(15)
    before = cluster.filters()
    len(before) == 20 and "198.18.0.0/24" not in before or rig.broken(f"during the cut the filters were {sorted(before)}")
    cluster.heal()
    healed = time.time()
    wide = rig.wait_for(lambda: "198.18.0.0/24" in cluster.filters(), 12)
    rig.finish(not wide, "the 20 hosts had their rules, and the /24 was " + (f"blocked {time.time() - healed:.1f} s after the cut healed" if wide else "not blocked"))
