"""A rule that only the former edge carries ends in mid-flood, because that edge's drops are thrown away.

Input: an nftables edge drops a UDP flood of 2.5 times the limit. Real packets go through the kernel, and only those that
pass are exported. The enforcer is moved to a BGP edge with `blackhole` and no `flowspec`, by a reload and a restart, so
nftables keeps the filter. With --full the new edge has `flowspec`, and the operator's rules take all its routes.
With --control the enforcer is restarted and not moved.

Right: "the former edge follows each rule until the new one carries it" (docs/edges.md), and a rule ends only after 60 quiet
seconds (P3, B19).
"""

from edges_rig import *
from load_rig import Traffic, record

FULL = "--full" in sys.argv
own_network()
wire, load_rig.RATE = Wire(), 1
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200\n", ['{ kind = "nftables" }'], settings={"budget": 10})
_, router = cluster.gobgp()
passed = []


def flood(_):
    through = [time.time() for _ in range(5) if wire.passes("198.18.0.7")]
    passed.extend(through)
    return [record("198.18.0.7", ports=(40000 + n, 443)) for n in range(len(through))]


with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    for host in (1, 2) if FULL else ():
        cluster.add(f"198.18.0.{host}", protocols=["tcp", "udp", "gre", "esp", "other"])
    time.sleep(7)
    need(lambda: router.is_up, 15, "the session")
    traffic.play("flood", flood)
    need(lambda: "198.18.0.7/32" in cluster.rules(), 10, "the block")
    time.sleep(6)
    if not CONTROL:
        cluster.set_edge(0, bgp_edge() if FULL else bgp_edge(more=BLACKHOLE))
        cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    start = time.time()
    ended = wait_for(lambda: cluster.api("/rules/history")["rules"], 90, 1)
    took = time.time() - start
    time.sleep(5)
    leaked = [at for at in passed if at > start]
finish(not ended and not leaked, f"{took:.0f} s after the restart the rule " + (f"ended ({ended[0]['ended_because']})" if ended else "stands")
       + f", and {len(leaked)} packets of the steady flood have passed")
