"""An alert-only host has an order on `udp dst-port 19`. A UDP flood to port 7777 passes whole for 15 s.

Right: it is one attack, not blocked, and its alert's record has it. The control's order is on `tcp dst-port 19`."""
from story_rig import *

line, cluster = stage_cluster(",alert_only", ",yes")
with cluster:
    stage = Stage(cluster, line)
    stage.streams += [(HOST, "web", 20, 0, 99), (HOST, "udp", 300, 12, 27)]
    cluster.add(HOST, matches=[("tcp" if CONTROL else "udp") + " dst-port 19"])
    stage.until(38)
    outcomes = cluster.api("/summary")["summary"]["outcomes"]
    print(cluster.run("attacks"), cluster.run("incidents"), cluster.run("report"))
    finish(outcomes == {"not_blocked": 1}, f"{stage.passed[HOST, 'udp'].total()} of {stage.sent[HOST, 'udp'].total()} packets passed; the report says {outcomes}; records {records(cluster)}")
