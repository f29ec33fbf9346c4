"""A BGP edge to which nobody posts counters gives its drops as 0 in its metrics, where `rules` shows a dash.

Input: a rule behind a BGP edge with `exports_discarded`. Later, a router's counters are posted. With --control they are from the start.

Right: the edge has no series for its drops until then, and after that it has what was posted.
"""
from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [bgp_edge(more="flowspec = {}, exports_discarded = true")])
cluster.gobgp()


def drops(posted: int | None) -> float | None:
    if posted is not None:
        cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": "198.18.0.7/32", "packets": posted, "bytes": 100 * posted}]})
    return cluster.metrics("enforcer-0", "edge_dropped_packets").get("floodwall_edge_dropped_packets_total")


with cluster:
    cluster.add("198.18.0.7")
    need(cluster.filters, 60, "the filter")
    before = None if CONTROL else drops(None)
    drops(70)
    after = wait_for(lambda: drops(0), 30)
    finish((before, after) == (None, 70), f"the metric is {before} with no counters, and {after} once 70 are posted")
