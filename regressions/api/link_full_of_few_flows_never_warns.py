"""A link that a few large flows fill has no warning, even if the router counts every packet.

Input: an unsampled IPFIX router with timeouts of 1 s, whose link of 10 Gbit/s is at 100% for 100 s, with four flows.
Right: nothing is left to chance, so the link has a warning within ten seconds and the timeout. The script allows all 100 s.
With --control the same traffic is in 1,000 flows.
"""

from warnings_rig import *

with link_cluster("127.0.0.2", "10G") as cluster:
    judge_long_flows(cluster, Templated(10), flows=1000 if CONTROL else 4, timeout=1, rate=1, seconds=100)
