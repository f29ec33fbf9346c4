"""A rate limit changes the mark of all packets to its target, so a router that routes by mark loses them all.

Input: a Linux router marks what comes from outside with 1, and routes it by `ip rule fwmark 1`. An operator limits UDP from port 123 to a /24,
in which one address is on the never-block list.
Right: TCP to the /24 passes, and so does everything to the never-block address. With --control the rule drops that UDP instead.
"""

from edges_rig import *

HOST, SPARED, OTHER = "198.18.0.7", "198.18.0.53", "198.18.1.7"
own_network()
wire = Wire()
sh("ip", "route", "del", "198.18.0.0/15")
sh("ip", "route", "add", "198.18.0.0/15", "dev", "inside", "table", "100")
sh("ip", "rule", "add", "fwmark", "1", "table", "100")
sh("nft", "-f", "-", input='table inet own {\nchain pre {\ntype filter hook prerouting priority %s;\niifname "outside" meta mark set %s\n}\n}\n'
   % (("-150", "1") if "--overwrite" in sys.argv else ("-150", "meta mark | 1")))
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", ['{ kind = "nftables" }'], settings={"never_block": f'["{SPARED}/32"]'}) as cluster:
    passing = lambda: {host: sum(wire.passes(host, protocol=6) for _ in range(20)) for host in (HOST, SPARED, OTHER)}
    set(passing().values()) == {20} or broken("nothing is routed")
    cluster.add("198.18.0.0/24", matches=["udp src-port 123"], **({} if CONTROL else {"rate_limit_bps": 2_000_000}))
    need(lambda: cluster.rules()["198.18.0.0/24"]["state"] == "installed", 20, "the filter")
    time.sleep(2)
    after = passing()
finish(set(after.values()) == {20}, f"of 20 TCP packets each, these pass: {after}")
