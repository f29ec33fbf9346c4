"""An enforcer that comes back on an old disk, out of the controllers' reach, turns a drop at the routers into an old rate limit.

Input: a BGP edge. A host has a rate limit, and the enforcer's data folder is copied. The rule is then replaced by a drop.
The enforcer is stopped, the copy put back, the controllers paused, and the enforcer started. With --control it keeps its disk.

Right: a restarted or cut-off enforcer keeps its filters (E1), and a node on an old disk catches up before it acts.
"""

import shutil
import signal

from edges_rig import *

own_network()
cluster, HOST = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()]), "198.18.0.7"
_, router = cluster.gobgp()
data, copy = cluster.nodes["enforcer-0"]["data_dir"], cluster.root + "/copy"
with cluster:
    rule = cluster.add(HOST, protocols=["udp"], rate_limit_bps=10**10)
    need(lambda: router.verdict(HOST).startswith("limit"), 20, "the rate limit")
    time.sleep(2)
    cluster.stop("enforcer-0")
    shutil.copytree(data, copy)
    cluster.start("enforcer-0")
    cluster.withdraw(rule)
    cluster.add(HOST, protocols=["udp"])
    need(lambda: router.verdict(HOST) == "drop", 20, "the drop")
    time.sleep(2)
    cluster.stop("enforcer-0")
    if not CONTROL:
        shutil.rmtree(data)
        shutil.copytree(copy, data)
    for name in cluster.role("controller"):
        cluster.signal(name, signal.SIGSTOP)
    cluster.start("enforcer-0")
    need(lambda: cluster.filters() is not None, 20, "the enforcer")
    time.sleep(8)
    verdict = router.verdict(HOST)
finish(verdict == "drop", f"8 s after the start the router's action is: {verdict}")
