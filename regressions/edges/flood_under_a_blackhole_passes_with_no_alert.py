"""A UDP carpet gets its /24 blackholed at a BGP edge. An nftables edge cannot blackhole, and filters only that UDP. Blocking is paused,
and a TCP flood begins on one host of the /24. It passes the nftables edge in full.

Right: it is listed as a flood that is not blocked. The control's row does not opt in to blackholes.
"""
import random

from connectors_rig import *

own_network()
wire, HOST = Wire(), "198.18.0.7"
cluster = Cluster(f"customer,prefix,host_pps,subnet_pps,blackhole\nacme,198.18.0.0/16,100k,1M,{'no' if CONTROL else 'yes'}\n",
                  ['{ kind = "nftables" }', bgp_edge(more="flowspec = {}, exports_discarded = true, " + BLACKHOLE)])
_, peer = cluster.gobgp()
with cluster:
    need(lambda: peer.is_up, 60, "the session")
    traffic = Traffic(cluster, "198.18.9.100")
    time.sleep(8)
    carpet = [record(f"198.18.0.{last}", source=0xCB007109) for last in range(256)]
    traffic.play("carpet", lambda _: random.sample(carpet, 30))
    need(lambda: cluster.rules().get("198.18.0.0/24", {}).get("state") == "installed", 20, "the carpet's rule")
    time.sleep(3)
    cluster.api("/pause", {"paused": True}, "PUT")
    flood(traffic, HOST, 400_000, protocol="tcp", source=0xCB007109)
    time.sleep(15)
    wire.passes(HOST, protocol=6) or broken("the edge drops the flood")
    print(cluster.run("rules", "alerts"), cluster.run("attacks"), cluster.api("/explain/" + HOST)["verdict"])
    alerts = [it["target"] for it in cluster.api("/alerts")["alerts"]]
    finish(HOST + "/32" in alerts, f"the TCP flood passes the nftables edge, and the floods that are not blocked are {alerts}")
