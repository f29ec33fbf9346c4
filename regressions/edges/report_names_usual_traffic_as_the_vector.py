"""A host has 20 packets a second of TCP. A UDP flood of 1,000 a second comes under an order on `udp`.
nftables drops and counts it, and the router does not export its drops.

Right: the report's vector is udp. In the control the router exports its drops."""
from story_rig import *

line, cluster = stage_cluster()
with cluster:
    stage = Stage(cluster, line, exports_drops=CONTROL)
    stage.streams += [(HOST, "web", 20, 0, 99), (HOST, "udp", 1000, 12, 27)]
    cluster.add(HOST, matches=["udp"])
    stage.until(38)
    vectors = [it["key"] for it in cluster.api("/summary")["summary"]["vectors"]]
    print(cluster.run("attacks", "show", HOST), cluster.run("report"))
    finish(vectors == ["udp"], f"a UDP flood's vectors are {vectors}; records {records(cluster)}")
