"""A router's announced active timeout never lapses, and squeezes its later, longer flows into a false flood.

Input: an IPFIX router sends its rate in options every second, and for the first 6 s also an active timeout of 1 s. Then
the timeout is raised and no longer announced. After 24 more announcements it exports one flow that lasted 20 s, at a
quarter of the host's limit. With --control the timeout was never announced.

Right: "an announced rate or timeout lapses when the router has left it out of its options three times running"
(docs/flow-export.md), and a flow's own span is believed (INTERFACE.md). The host is not blocked.
"""

import sys
import time

import rig

CONTROL, HOST = "--control" in sys.argv, "198.18.0.7"
with rig.Cluster(rig.binary()) as cluster:
    router = rig.Templated(10)
    for tick, elapsed in rig.ticks(35):
        if tick % 50 == 0:
            row = {34: 1000, **({36: 1, 37: 1} if elapsed < 6 and not CONTROL else {})}
            router.send(cluster, router.datagram(router.template(), router.options([(field, 4) for field in row], [row])))
        flows = [router.flow("198.18.9.1", 1)]
        if tick == 1500:
            ended = time.time()
            flows.append(router.flow(HOST, 1000, start=ended - 20, end=ended))
        router.send(cluster, router.datagram(router.data(flows)))
    blocked = cluster.blocked()
    most = max(window["rows"][0]["packets"] for window in cluster.windows(range(int(ended) - 3, int(ended) + 1), [HOST]))
rig.finish(not blocked, f"50,000 packets a second read as up to {most}; blocked: {blocked}")
