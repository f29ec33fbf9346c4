"""An enforcer that restarts while its former GoBGP hangs withdraws a diversion, until that GoBGP has timed out.

Input: an edge with `divert` and `blackhole` hangs (SIGSTOP), and the enforcer is moved to a GoBGP that has `divert` alone. A flood
over the blackhole size is diverted there, and the enforcer restarts. With --control the first GoBGP is killed instead of hung.

Right: a restarted enforcer keeps its filters (E1), so the diversion is never withdrawn.
"""

import signal

from edges_rig import *
from load_rig import Traffic, record

own_network()
cluster = Cluster("customer,prefix,host_pps,divert,blackhole_bps\nacme,198.18.0.0/16,100k,yes,2G\n",
                  [bgp_edge(more=f"exports_discarded = true, {DIVERT}, {BLACKHOLE}")])
first, old = cluster.gobgp()
_, new = cluster.gobgp(1)
with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    need(lambda: old.is_up and new.is_up, 20, "the sessions")
    time.sleep(4)
    first.stop() if CONTROL else first.process.send_signal(signal.SIGSTOP)
    cluster.set_edge(0, bgp_edge(50052, "exports_discarded = true, " + DIVERT))
    cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(15)
    start = traffic.play("flood", [record("198.18.0.7", size=1400, ports=(40000 + n, 443)) for n in range(4)])
    need(new.unicast, 10, "the diversion")
    time.sleep(15)
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(25)
    log = [(round(at - start, 1), sign) for at, sign, *_ in new.log]
finish(all(sign == "+" for _, sign in log), f"the new router got {log}")
