"""An edge's machine that returns on an old disk takes a flood's filter off the routers, and brings a withdrawn blackhole back.

Input: GoBGP with the shipped files, and BIRD as in the manual. A host is blackholed, and the enforcer's data folder is copied. The
blackhole is withdrawn, and another host is blocked. Then the enforcer and GoBGP are killed, as by a crash of their machine, and are
started from the copy while the controllers are paused for 20 s. BIRD keeps its routes for 120 s. With --control the disk is kept.
Right: a restarted enforcer removes nothing until the controllers have sent it the rules (E1), and a node on an old disk catches up
before it acts (B25). So BIRD keeps the filter, and gets no blackhole.
"""

import shutil
import signal

from bird_rig import Peering
from edges_rig import *

OLD, NEW = "198.18.0.1/32", "198.18.0.5/32"
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge(more="flowspec = {}, " + BLACKHOLE)])
bird = Peering(cluster)
with cluster:
    blackhole, data = cluster.add(OLD, mitigation="blackhole"), cluster.nodes["enforcer-0"]["data_dir"]
    need(lambda: "unicast " + OLD in bird.targets(), 40, "the blackhole")
    cluster.stop("enforcer-0")
    shutil.copytree(data, cluster.root + "/copy")
    cluster.start("enforcer-0")
    cluster.withdraw(blackhole)
    cluster.add(NEW)
    need(lambda: bird.targets() == [NEW], 20, "the new filter alone")
    time.sleep(3)
    cluster.signal("enforcer-0", signal.SIGKILL)
    bird.kill_gobgp()
    if not CONTROL:
        shutil.rmtree(data)
        shutil.copytree(cluster.root + "/copy", data)
    for name in cluster.role("controller"):
        cluster.signal(name, signal.SIGSTOP)
    bird.start_gobgp()
    cluster.start("enforcer-0")
    began = time.time()
    is_changed = wait_for(lambda: bird.targets() != [NEW], 20)
    took = time.time() - began
    time.sleep(2)
    finish(not is_changed, f"{took:.0f} s after the restart BIRD has {bird.targets()}, and the only rule is on {NEW}")
