"""A flood of 8 s is blocked at nftables, behind a router that exports its drops. 20 s later the enforcer is killed for 3 s.

Right: the ended record has upper ends, since the kernel kept its counters. The control kills nothing."""
import signal

from story_rig import *

line, cluster = stage_cluster()
with cluster:
    stage = Stage(cluster, line)
    stage.streams += [(HOST, "udp", 400, 12, 20)]
    stage.until(40)
    if not CONTROL:
        cluster.signal("enforcer-0", signal.SIGKILL)
        time.sleep(3)
        cluster.start("enforcer-0")
    stage.until(118)
    totals = cluster.api("/attacks")["attacks"][0]["totals"]
    finish(bool(totals["complete"] or totals["peak_at_most"] or totals["volume_at_most"]), f"the record has {totals}")
