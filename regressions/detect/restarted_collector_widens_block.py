"""A collector that restarts while floods on single addresses begin must not get their /24 blocked.

Input: limits of 20 kpps for a host and 100 kpps for a /24, and one steady IPFIX router with short flows that samples 1 in 1,000
and sends its templates each second. Each of twelve /24s has ordinary TCP at 0.3 of its limit. The collector is killed and started
again at once. From 0.2 to 1.3 s before that, a little earlier in each /24, ten other addresses there get an even UDP flood of
twice their limit.
Right: a filter for each of the 120 addresses, and none for a /24.
--control: the collector is not killed.
"""

import signal
import time

import detect_rig as d

SUBNETS = 12

with d.cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,20k,100k\n") as cluster:
    router, edge = d.Router(cluster), d.Edge(cluster)
    network = d.Network(router)
    for net in range(SUBNETS):
        network.play(router, d.hosts(f"198.18.{net}.100", 50), "tcp", 30_000)
    network.settle(9)
    dies = time.time() + 2
    onsets = [dies - 0.2 - 0.1 * net for net in range(SUBNETS)]
    for net, onset in enumerate(onsets):
        network.play(router, d.hosts(f"198.18.{net}.1", 10), "udp", 410_000, start=onset)
    time.sleep(dies - time.time())
    if not d.CONTROL:
        cluster.signal("collector-0", signal.SIGKILL)
        cluster.start("collector-0")
    time.sleep(6)
    network.require_steady()
after = {target: edge.first(target) - onsets[int(target.split(".")[2])] for target in list(edge.seen)}
wide = [f"{target} at {at:.2f} s" for target, at in after.items() if not target.endswith("/32")]
narrow = [at for target, at in after.items() if target.endswith("/32")]
d.finish(not wide and len(narrow) == 10 * SUBNETS, f"{len(wide)} of {SUBNETS} /24s blocked, and {len(narrow)} hosts by "
         f"{max(narrow, default=0):.2f} s after onset: {wide}")
