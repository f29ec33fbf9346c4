"""An order that runs out leaves a gap for its flood, if a match of the same protocol stays.

Input: a host serves UDP 4500. One order stops a flood on UDP 9999 for good, and another stops one on UDP 7777 for 12 s.
Right: no packet of either flood passes, and the service does. With --control neither order ends.
"""

from sampled_rig import *

edge = Sampled()
with edge.cluster as cluster:
    edge.start()
    time.sleep(10)
    cluster.run("rules", "add", HOST, "--match", "udp dst-port 9999", "--drop")
    cluster.run("rules", "add", HOST, "--match", "udp dst-port 7777", "--drop", *([] if CONTROL else ["--for", "12s"]))
    time.sleep(2)
    edge.packets = lambda: callers() + [datagram(port, size, FLOOD) for port, size in [(9999, 900), (7777, 1200)] * 12]
    (usual, hostile), after = edge.shares(18), edge.matches()
finish(usual > 0.9 and hostile == 0, f"around the order's end {usual:.0%} of the service and {hostile:.1%} of the floods pass {after}")
