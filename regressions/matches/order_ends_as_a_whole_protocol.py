"""A block that runs out in mid-flood leaves a whole protocol dropped, where the flood would get a narrow match.

Input: a host serves UDP 4500. An operator drops all of it for 12 s, and a flood on UDP 9999 begins meanwhile.
Right: 15 s after the order's end the flood is stopped and the service passes. With --control there is no order.
"""

from sampled_rig import *

edge = Sampled()
with edge.cluster as cluster:
    edge.start()
    time.sleep(10)
    CONTROL or print(cluster.run("rules", "add", HOST, "--drop", "--for", "12s"))
    time.sleep(2)
    edge.packets = lambda: callers() + [datagram(9999, 900, FLOOD) for _ in range(12)]
    time.sleep(25)
    (usual, hostile), after = edge.shares(), edge.matches()
finish(usual > 0.9 and hostile < 0.1, f"15 s after the order's end {usual:.0%} of the service and {hostile:.0%} of the flood pass {after}")
