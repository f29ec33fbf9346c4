"""An order that stops no flood is made automatic at its end, and drops the service for as long as another match's flood lasts.

Input: a host serves UDP 4500. A flood on UDP 9999 gets a narrow automatic match, which stops it. An operator then drops
`udp dst-port 4500` for 8 s (with --whole: all of the host, for 8 s).
Right: the order ends, and the service is back 15 s later. With --control the order is for `tcp dst-port 4500`.
"""

from sampled_rig import *

edge = Sampled()
with edge.cluster as cluster:
    edge.start()
    time.sleep(10)
    edge.packets = lambda: callers() + [datagram(9999, 900, FLOOD) for _ in range(12)]
    need(edge.matches, 15, "a rule")
    time.sleep(4)
    (usual, hostile), before = edge.shares(), edge.matches()
    usual > 0.9 and hostile < 0.1 or broken(f"the first rule is {before}")
    order = [] if "--whole" in sys.argv else ["--match", ("tcp" if CONTROL else "udp") + " dst-port 4500"]
    print(cluster.run("rules", "add", HOST, *order, "--drop", "--for", "8s"))
    time.sleep(23)
    (usual, hostile), after = edge.shares(), edge.matches()
    print("orders left:", cluster.rules()[HOST + "/32"].get("orders"))
finish(usual > 0.9 and hostile < 0.1, f"15 s after the order's end {usual:.0%} of the service and {hostile:.0%} of the flood pass; {before} became {after}")
