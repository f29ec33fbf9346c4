"""An order on a subnet runs out over a flood on one of its hosts, and the flood must be blocked from when it is exported.

Input: limits of 200k for a host and 1M for a subnet, behind an edge that posts its drops and does not export them. An operator drops UDP to a /24 for 20 s,
and one host in it then gets 800k. With --exported the drops are exported too. With --renew the order is given again in its last seconds.
Right: the order ends, since the same counter from the whole /24 is owed no rule, and the host is blocked within 3 s (P1).
With --control the order is on the host. Then, as with --exported, there is no gap.
"""

import sys
import time

from rules_rig import CONTROL, Cluster, finish, wait_for
from stream_rig import UDP_A, Edge

with Cluster() as cluster:
    edge = Edge(cluster, hides="--exported" not in sys.argv)
    time.sleep(7)
    order = lambda: cluster.cli("rules", "add", "198.18.2.77" if CONTROL else "198.18.2.0/24", "--match", "udp", "--drop", "--for", "20s")
    order()
    began = time.time()
    wait_for(lambda: edge.filters, 5)
    edge.play("flood", ["198.18.2.77"], 800_000, UDP_A)
    gap, renews = [], "--renew" in sys.argv
    while time.time() < began + 30:
        gap += [time.time() - began] * bool(edge.passing("flood"))
        if renews and time.time() > began + 17.5:
            order()
            renews, began = False, time.time()
        time.sleep(0.02)
    shown = edge.shown()
is_in_time = not gap or (not CONTROL and "--exported" not in sys.argv and gap[-1] - gap[0] < 3)
finish(is_in_time and "/24" not in str(shown), (f"the flood passed from {gap[0]:.1f} to {gap[-1]:.1f} s" if gap else "no gap") + f"; then the edge had {shown}")
