"""Traffic from a trusted source raises a `near_limit` warning, though it counts towards no limit.

Input: a host with a limit of 100 kpps and `warn_at` of 70%, which gets 240 kpps from a trusted source for over six minutes.
Right: trusted sources count towards no limit, so the host is at 0% of its own and has no warning.
With --control that source sends nothing.
"""

from warnings_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,host_bps,warn_at\nwitness,198.19.9.0/24,100k,,70%\nacme,198.18.0.0/24,100k,,70%\n")
cluster.set("trusted", '["203.0.113.0/24"]')
with cluster:
    found = near_limits(cluster, [record(HOST, source=number_of("203.0.113.5"))] * (0 if CONTROL else 3))
    print(cluster.run("rules", "alerts"))
    finish(not found, f"a row that gets nothing but a trusted source's traffic has {len(found)} warnings")
