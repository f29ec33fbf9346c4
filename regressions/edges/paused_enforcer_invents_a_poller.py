"""An enforcer that was paused counts its only poller's backlog as further pollers, and holds rules for those.

Input: a FlowSpec edge that hides its drops. One unnamed poller posts on a fixed schedule of once a second, so it makes up for turns that
were held up. The enforcer gets SIGSTOP for 20 s just after a flood, and resumes 0.6 s before a multiple of 5 s from the first post.
Right: the rule ends at most about 60 s after the pause. With --control the enforcer resumes 2.5 s before such a multiple.
"""

import signal

from connectors_rig import *

HOST, PPS, END = "198.18.0.7", 1_000_000, 12
own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge()])
_, router = cluster.gobgp()
at = lambda second: time.sleep(max(0, first + second - time.time()))


def poll():
    read = 0
    for turn in range(900):
        at(turn)
        counter = int(min(time.time() - first, END) * PPS)
        more, read = counter - read, counter
        cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": HOST, "packets": more, "bytes": more * 100}] * (more > 0)}, timeout=30)


with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(7)
    flood(traffic, HOST, PPS, lambda: not router.flows())
    need(router.flows, 25, "a route")
    first = time.time()
    threading.Thread(target=poll, daemon=True).start()
    at(END)
    traffic.end(HOST)
    at(14.5)
    cluster.signal("enforcer-0", signal.SIGSTOP)
    at(32.5 if CONTROL else 34.4)
    cluster.signal("enforcer-0", signal.SIGCONT)
    is_gone = wait_for(lambda: not router.flows(), 110)
    took, live = time.time() - first - END, [(it["live"]["quiet_seconds"], it["live"]["held"]) for it in cluster.rules().values() if it["live"]]
finish(is_gone, f"{took:.0f} s after the flood the route is {'gone' if is_gone else 'still there'}: {live}")
