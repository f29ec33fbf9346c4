"""acme has a /16 that is blackholed above 100G, and one server in it with a row of its own for a higher limit. An operator drops
NTP to that server's /24 with `--match --drop`, which no row's steps or action bear on. Then GRE is left to the row's action.

Right: an nftables edge and a FlowSpec router drop NTP to every address of the /24 that is acme's, and `except` has only bolt's.
GRE to the server still passes. The control gives the inner row the same `blackhole_bps`, so it loses its GRE too.
"""
from edges_rig import *

own_network()
wire, TARGET = Wire(), "198.18.0.0/24"
rows = f"acme,198.18.0.0/16,200k,100G\nacme,198.18.0.7/32,900k,{'100G' * CONTROL}\nbolt,198.18.0.9/32,200k,\n"
cluster = Cluster("customer,prefix,host_pps,blackhole_bps\n" + rows, ['{ kind = "nftables" }', bgp_edge()])
_, router = cluster.gobgp()


def dropped(**packet: int) -> list[list[int]]:
    """The hosts whose packets each edge drops."""
    hosts = {last: f"198.18.0.{last}" for last in (7, 8, 9)}
    return [[last for last, host in hosts.items() if not wire.passes(host, **packet)],
            [last for last, host in hosts.items() if router.verdict(host, **packet) == "drop"]]


with cluster:
    due = {"ntp": [[7, 8]] * 2, "gre": [[]] * 2}
    for order in (["--match", "udp src-port 123", "--drop"], ["--protocol", "gre"]):
        print(cluster.run("rules", "add", TARGET, *order))
        need(lambda: cluster.rules()[TARGET]["state"] == "installed", 60, "the filter")
        found = lambda: {"ntp": dropped(sport=123), "gre": dropped(protocol=47)}
        wait_for(lambda: found() == due, 10)
        spared = [cluster.rules()[TARGET]["except"], *(cluster.filters(name)[TARGET]["except"] for name in cluster.role("enforcer"))]
        is_right, figure = found() == due and spared == [["198.18.0.9/32"]] * 3, f"the edges drop {found()}, and `except` is {spared[0]}"
        is_right or finish(False, figure)
        due["gre"] = [[7, 8] if CONTROL else [8]] * 2
finish(True, figure)
