"""An order that runs out while it alone stops a flood lets that flood through until it is proved again.

Input: a host serves UDP 4500. An operator drops `udp dst-port 9999` for 12 s, and a flood on that port begins meanwhile.
Right: none of the flood passes around the order's end, and the service does. With --control the order lasts an hour.
"""

from sampled_rig import *

edge = Sampled()
with edge.cluster as cluster:
    edge.start()
    time.sleep(10)
    print(cluster.run("rules", "add", HOST, "--match", "udp dst-port 9999", "--drop", "--for", "1h" if CONTROL else "12s"))
    time.sleep(2)
    edge.packets = lambda: callers() + [datagram(9999, 900, FLOOD) for _ in range(12)]
    time.sleep(4)
    (usual, hostile), after = edge.shares(14), edge.matches()
finish(usual > 0.9 and hostile == 0, f"around the order's end {usual:.0%} of the service and {hostile:.2%} of the flood pass {after}")
