"""A replica that is cut off just as floods on single addresses begin must not get their /24 blocked when it returns.

Input: one steady router. Thirty hosts in each of three /24s get twice their limit (200k a host, 1M a /24). A quarter of a second
later one replica is cut off from all nodes for 4 s. The other two block the hosts.
Right: no /24 is blocked.
With --control, the replica is cut off a second before the floods.
"""

import time

import history_rig as rig
import load_rig

rig.private_network()
with rig.Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,1M\n") as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(7)
    cut = lambda: cluster.cut(["aggregator-0-0"], list(cluster.nodes))
    if rig.is_control():
        cut()
        time.sleep(1)
    for subnet in range(3):
        traffic.play(subnet, [load_rig.record(f"198.18.{subnet}.{n + 1}", samples=4) for n in range(30)])
        time.sleep(0.06)
    cut()
    time.sleep(4)
    before = len(cluster.filters())
    cluster.heal()
    time.sleep(8)
    wide = sorted(target for target in cluster.filters() if not target.endswith("/32"))
    rig.finish(not wide, f"{before} filters stood when the cut healed, and then these /24s were blocked: {wide}")
