"""acme has a /16 that is blackholed above 100G, and one server in it with a row of its own for a higher limit. An operator drops
NTP to that server's /24 with `--match --drop`, which no row's steps or action bear on.

Right: an nftables edge drops NTP to every address of the /24, since all are acme's and none is never-block.
The control gives the inner row the same `blackhole_bps`.
"""
from edges_rig import *

own_network()
wire = Wire()
rows = f"customer,prefix,host_pps,blackhole_bps\nacme,198.18.0.0/16,200k,100G\nacme,198.18.0.7/32,900k,{'100G' * CONTROL}\n"
with Cluster(rows, ['{ kind = "nftables" }']) as cluster:
    print(cluster.run("rules", "add", "198.18.0.0/24", "--match", "udp src-port 123", "--drop"))
    need(lambda: cluster.rules()["198.18.0.0/24"]["state"] == "installed", 60, "the filter")
    print(cluster.run("rules"), cluster.run("explain", "198.18.0.7").split("\n\n")[0])
    wire.passes("198.18.0.8", sport=123) and broken("the filter drops nothing")
    passes, spared = wire.passes("198.18.0.7", sport=123), cluster.rules()["198.18.0.0/24"]["except"]
    finish(not passes and not spared,
           f"NTP to acme's own 198.18.0.7 {'passes' if passes else 'is dropped by'} the installed order on its /24, whose `except` is {spared}")
