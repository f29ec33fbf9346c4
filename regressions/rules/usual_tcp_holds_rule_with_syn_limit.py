"""A host's ordinary TCP must not keep it blocked once its flood is over.

Input: limits of 200k for a host and 20k for its SYNs. It has a steady 100k of TCP with no SYNs, and gets an ACK flood of 600k for 5 s.
The edge drops TCP, does not export it, and posts the drops. No fault.
Right: the counter is that of a hidden SYN flood too, so the filter stays for two minutes. It is then lifted to look, and stays off.
The control has no SYN limit, and its rule goes 60 to 65 s after the flood.
"""

import time

from rules_rig import CONTROL, Cluster, Edge, broken, finish, took, wait_for

with Cluster(f"customer,prefix,host_pps,syn_pps\nacme,198.18.0.0/16,200k,{'' if CONTROL else '20k'}\n") as cluster:
    edge = Edge(cluster)
    edge.flood("usual", ["198.18.0.7"], "tcp", 1)
    time.sleep(15)
    edge.flood("flood", ["198.18.0.7"], "tcp", 6)
    time.sleep(5)
    edge.end("flood")
    over = time.time()
    if not cluster.held():
        broken("the flood got no rule")
    gone = wait_for(lambda: cluster.filters() == {}, 150, 0.3) and time.time() - over
    ended = wait_for(lambda: not cluster.rules(), 68, 0.3) is not None
    print(cluster.cli("rules"))
finish(gone is not None and 0 <= gone - (60 if CONTROL else 120) <= 7 and ended, f"the filter went {took(gone, 150)}")
