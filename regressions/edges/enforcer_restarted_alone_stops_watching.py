"""An enforcer that restarts out of the controllers' reach neither repairs its edge nor notices what it holds.

Input: an nftables edge and a BGP edge with one rule. The controllers are paused, and both enforcers restart. Then someone
runs `nft flush table inet floodwall`, and the router's session goes down. With --control the enforcers do not restart.

Right: any change to the table is undone within a second (E4), and `/filters` lists what an edge drops now (E19).
"""

import signal

from edges_rig import *

own_network()
wire, HOST = Wire(), "198.18.0.7"
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", ['{ kind = "nftables" }', bgp_edge()])
_, router = cluster.gobgp()
with cluster:
    cluster.add(HOST)
    need(lambda: router.flows() and not wire.passes(HOST), 10, "the filters")
    time.sleep(2)
    for name in cluster.role("controller"):
        cluster.signal(name, signal.SIGSTOP)
    for name in () if CONTROL else cluster.role("enforcer"):
        cluster.stop(name)
        cluster.start(name)
    need(lambda: cluster.filters("enforcer-0") and cluster.filters("enforcer-1"), 20, "the enforcers")
    time.sleep(3)
    sh("nft", "flush", "table", "inet", "floodwall")
    router.shut()
    time.sleep(10)
    wrong = [edge for edge, name, passes in (("nftables", "enforcer-0", wire.passes(HOST)), ("BGP", "enforcer-1", not router.flows()))
             if passes and cluster.filters(name)]
finish(not wrong, f"10 s later the flood passes while /filters lists its filter at: {wrong}")
