"""A block that runs out long after its flood began.

Input: a host serves UDP 4500. An operator drops all of it for 70 s, and a flood on UDP 9999 begins 2 s later. With --late it begins 2 s before the end. With --short the order lasts 25 s.
Right: 15 s after the order's end the flood is stopped and the service passes. With --control there is no order.
"""

from sampled_rig import *

LASTS = 25 if "--short" in sys.argv else 70
edge, onset = Sampled(), LASTS - 2 if "--late" in sys.argv else 2
with edge.cluster as cluster:
    edge.start()
    time.sleep(10)
    CONTROL or cluster.run("rules", "add", HOST, "--drop", "--for", f"{LASTS}s")
    time.sleep(onset)
    edge.packets = lambda: callers() + [datagram(9999, 900, FLOOD) for _ in range(12)]
    leaked = edge.shares(LASTS + 15 - onset)[1]
    (usual, hostile), after = edge.shares(), edge.matches()
finish(usual > 0.9 and hostile < 0.1, f"15 s after the order's end {usual:.0%} of the service and {hostile:.0%} of the flood pass {after}; before, {leaked:.2%} passed")
