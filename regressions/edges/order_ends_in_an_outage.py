"""An order of 20 s stops a flood that only nftables' counters show. All controllers are killed 2.5 s before its end, and return 3 s after it.

Right: no packet passes. The control kills nothing."""
import signal

from story_rig import *

line, cluster = stage_cluster()
with cluster:
    stage = Stage(cluster, line, exports_drops=False)
    stage.until(6)
    cluster.add(HOST, matches=["udp"], expires_in_s=20)
    ordered, nodes = stage.now(), [] if CONTROL else cluster.role("controller")
    stage.streams += [(HOST, "udp", 500, ordered + 3, 999)]
    stage.until(ordered + 17.5)
    for node in nodes:
        cluster.signal(node, signal.SIGKILL)
    stage.until(ordered + 23)
    for node in nodes:
        cluster.start(node)
    stage.until(ordered + 42)
    passed = stage.passed[HOST, "udp"].total()
    finish(not passed, f"{passed} packets passed")
