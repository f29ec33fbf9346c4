"""A host gets an even flood of 100 kpps, which is filtered. That is a third of its row's `blackhole_pps`. For six seconds, the router
also sends two records a second for it whose flows end before they start. Those are "no evidence", and "cannot cause a block".

Right: the host is not blackholed. With `--peaks`, no record's peak may be surely over 105 kpps either.
The control has no such records.
"""

import sys

from load_rig import Cluster
from rig import broken, finish
from sized_rig import CONTROL, export, flow


def flows(tick, at, ms):
    sent = [(1 if at >= 8 else 10 + (2 * tick + k) % 200, ms, 1) for k in range(2)]
    sent += [(1, ms + 5000, 200)] * (20 <= at < 26 and tick % 25 == 0 and not CONTROL)
    return [flow(1024 + 3 * tick + k, start, ms, packets, host=host) for k, (host, start, packets) in enumerate(sent)]


with Cluster("customer,prefix,host_pps,blackhole_pps\nacme,10.0.0.0/24,25k,300k\n") as cluster:
    export(cluster, 32, flows)
    filters = list(cluster.filters().values())
    if len(filters) != 1:
        broken(f"the filters are {filters}")
    peak = cluster.ask("controller-0", "/api/v1/attacks")[1]["attacks"][0]["totals"]["peak"]["packets"] // 1000
    finish(filters[0]["mitigation"] == "filter" and (peak <= 105 or "--peaks" not in sys.argv), f"the host has a {filters[0]['mitigation']}, and the peak is at least {peak} kpps")
