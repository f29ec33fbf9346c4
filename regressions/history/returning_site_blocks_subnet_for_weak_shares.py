"""A returning site must not get a /24 blocked for host floods that have their rules, also if it saw each just over its limit.

Input: two collectors with a steady router each. One replica, one collector and one controller are cut off from the rest for
11 s. After 5 s, 100 hosts of a /24 get 1.15 times their limit (200k a host, 1M a /24) through the router of that site, and
twice their limit through the other. The majority blocks each host. The floods go on, and the cut heals.
Right: the /24 is never blocked. With --control, there is no cut.
"""

import time

import history_rig as rig
import load_rig

HOSTS = [f"198.18.0.{n + 1}" for n in range(100)]
SHARE = 2.3  # samples for each host in each tick
rig.private_network()
with rig.Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,1M\n", collectors=2) as cluster:
    routers = [load_rig.Traffic(cluster, "198.18.9.1", n, n) for n in range(2)]
    by_samples = {samples: [load_rig.record(host, samples=samples) for host in HOSTS] for samples in (1, 2, 3, 4)}
    time.sleep(6)
    site = ["aggregator-0-0", "collector-0", next(name for name in cluster.role("controller") if name != cluster.leader())]
    if not rig.is_control():
        cluster.cut(site, [name for name in cluster.nodes if name not in site])
    time.sleep(5)
    routers[0].play("floods", lambda tick: by_samples[int((tick + 1) * SHARE) - int(tick * SHARE)])
    routers[1].play("floods", by_samples[4])
    time.sleep(6)
    before = cluster.filters()
    len(before) == 100 and "198.18.0.0/24" not in before or rig.broken(f"during the cut the filters were {sorted(before)}")
    cluster.heal()
    healed = time.time()
    wide = rig.wait_for(lambda: "198.18.0.0/24" in cluster.filters(), 10)
    at = time.time() - healed
    listed = wide and rig.wait_for(lambda: cluster.rule("198.18.0.0/24"), 12, 0.3)
    rig.finish(not wide, "the 100 hosts had their rules, and the /24 was " + (
        f"blocked {at:.1f} s after the cut healed; listed: {bool(listed)}; still at the edge: {'198.18.0.0/24' in cluster.filters()}" if wide else "not blocked"))
