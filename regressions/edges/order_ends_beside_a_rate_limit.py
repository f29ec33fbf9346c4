"""An order of 30 s stops a flood that only nftables' counters show. Two others stay: a drop of another UDP port, and a rate limit on ICMP.

Right: no packet passes as the first runs out. The control has no rate limit."""
from story_rig import *

line, cluster = stage_cluster()
with cluster:
    stage = Stage(cluster, line, exports_drops=False)
    stage.until(5)
    cluster.add(HOST, matches=["udp dst-port 7777"], expires_in_s=30)
    cluster.add(HOST, matches=["udp dst-port 19"])
    CONTROL or cluster.add(HOST, matches=["icmp"], rate_limit_bps=1_000_000)
    stage.streams += [(HOST, "udp", 300, 15, 45)]
    stage.until(46)
    passed = stage.passed[HOST, "udp"].total()
    finish(not passed, f"{passed} packets passed")
