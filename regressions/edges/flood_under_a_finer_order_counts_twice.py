"""An alert-only host is flooded on UDP port 7777, under an order on its /24 for `udp dst-port 7777`. The router exports its drops.

Right: the packets are in one record, and the alert names the rule that drops them. The control's order is on `udp`."""
from story_rig import *

line, cluster = stage_cluster(",alert_only", ",yes")
with cluster:
    stage = Stage(cluster, line)
    stage.streams += [(HOST, "udp", 300, 12, 27)]
    cluster.add("198.18.0.0/24", matches=["udp" if CONTROL else "udp dst-port 7777"])
    stage.until(38)
    sent, outcomes = stage.sent[HOST, "udp"].total(), cluster.api("/summary")["summary"]["outcomes"]
    finish(sum(it[1] for it in records(cluster)) <= 1.05 * sent and "not_blocked" not in outcomes,
           f"{stage.passed[HOST, 'udp'].total()} of {sent} packets passed; the report says {outcomes}; records {records(cluster)}; {cluster.metrics('controller-0', 'r_alerts')}")
