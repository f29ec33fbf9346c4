"""After a move away from a hung GoBGP, rules take a step that only that GoBGP could, and the working edge carries nothing.

Input: an edge with `divert` and `blackhole`, and a customer with `divert = yes` and `blackhole_bps`. Its GoBGP hangs (SIGSTOP),
so the operator moves the enforcer, by a reload and a restart, to another GoBGP that has `divert` alone. A flood over the
blackhole size then begins. With --redirect the new edge has `flowspec.redirect` instead. With --control the first GoBGP is
killed instead of hung.

Right: the flood stays diverted at the only edge that works (B13, E12, E16).
"""

import signal

from edges_rig import *
from load_rig import Traffic, record

REDIRECT = "--redirect" in sys.argv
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
    cluster.set_edge(0, bgp_edge(50052, "exports_discarded = true, " + ('flowspec = { redirect = "64500:100" }' if REDIRECT else DIVERT)))
    cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(15)
    is_diverted = lambda: new.verdict("198.18.0.7") == "redirect" if REDIRECT else bool(new.unicast())
    start = traffic.play("flood", [record("198.18.0.7", size=1400, ports=(40000 + n, 443)) for n in range(4)])
    need(is_diverted, 10, "the diversion")
    time.sleep(30)
    rule, is_right = cluster.rules()["198.18.0.7/32"], is_diverted()
    log = [(round(at - start, 1), sign) for at, sign, *_ in new.log]
    held = list(old.routes.values()), list(new.routes.values())
finish(is_right, f"30 s into the flood the rule is a {rule['state']} {rule['mitigation']}; the former and the new router hold {held}; the new one got {log}")
