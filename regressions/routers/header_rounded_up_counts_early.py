"""IPFIX whose header's time is rounded up is counted in its own second.

Input: IPFIX as Open vSwitch sends it. Each record leaves at once. Its header has the next whole second, and its times are the
microseconds before that (158 and 159). A host gets 100,000 packets in the middle of every third second.
Right: those packets count in their own second, or that second is not complete.
With --control the header is rounded down, and the records have Unix times.
"""

import struct
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

TIMES = [(152, 8), (153, 8)] if CONTROL else [(158, 4), (159, 4)]

with routers_rig.Cluster() as cluster:
    router, sent = rig.Templated(10, fields=rig.BASE_FIELDS + [(34, 4)] + TIMES), {}
    began = int(routers_rig.next_second())
    for tick, _ in rig.ticks(30):
        now = time.time()
        second, header = int(now), int(now) + (not CONTROL)
        is_due = second % 3 == 0 and second not in sent and 0.3 < now % 1 < 0.7
        if is_due:
            sent[second] = 100_000
        ago = max(0, int((header - now) * 1e6))
        flow = router.flow(*((HOST, 100) if is_due else ("198.18.9.9", 1)), end=now, more={34: 1000, 158: ago, 159: ago})
        datagram = router.datagram(*[router.template()] * (tick % 50 == 0), router.data([flow]))
        cluster.send(router, datagram[:4] + struct.pack("!I", header) + datagram[8:])
    seconds = range(began + 9, began + 24)
    counts = cluster.counts(seconds)
read = {second - began: (packets, sent.get(second, 0)) for second, (status, packets, _) in zip(seconds, counts) if status == "complete"}
wrong = {second: pair for second, pair in read.items() if pair[0] != pair[1]}
rig.finish(not wrong, f"{len(wrong)} of {len(read)} complete windows are wrong, as (read, sent): {wrong}")
