"""An enforcer that restarts on a stale bundle withdraws every blackhole, if that bundle's edge cannot blackhole.

Input: a BGP edge gains `blackhole`, and blackholes 198.18.0.7. The enforcer is restarted on its files from before
that change, with its data folder. With --control it is restarted on the present files.

Right: "an enforcer that restarts on a stale bundle goes on driving its edge" (docs/edges.md), so the blackhole stays.
"""

import shutil

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,blackhole\nacme,198.18.0.0/16,200k,yes\n", [bgp_edge()])
_, router = cluster.gobgp()
with cluster:
    stale, present = cluster.root + "/stale", cluster.dir
    shutil.copytree(present, stale, ignore=shutil.ignore_patterns("data"))
    os.symlink(present + "/data", stale + "/data")
    cluster.set_edge(0, bgp_edge(more=BLACKHOLE))
    cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(4)
    cluster.add("198.18.0.7")
    need(router.unicast, 20, "the blackhole")
    time.sleep(3)
    cluster.stop("enforcer-0")
    cluster.dir = present if CONTROL else stale
    cluster.start("enforcer-0")
    cluster.dir = present
    time.sleep(12)
    routes, rule = len(router.unicast()), cluster.rules()["198.18.0.7/32"]
    print([line for line in cluster.run("status").splitlines() if line.startswith("problem")])
finish(routes > 0, f"12 s later the router has {routes} routes, and the rule is a {rule['mitigation']}, {rule['state']}")
