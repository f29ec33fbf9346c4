"""Real pmacct's sFlow has no complete window at an even 1,600 samples a second.

Input: pmacctd's sfprobe with its defaults, unsampled, straight to the collector. One host gets an even 1,600 packets a
second, far under its limit. pmacctd then sends about 1,310 samples after 0.8 s and the rest at the full second. With
--control the host gets 800, which leave once a second.

Right: a steady exporter's windows settle as complete. Half of them will do, since this machine may be busy.
"""

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST

probes_rig.own_network("pmacctd")
with routers_rig.Cluster() as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 1; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    began, [packet] = routers_rig.next_second(), probes_rig.udp(HOST)
    for _ in rig.ticks(35):
        for _ in range(16 if CONTROL else 32):
            probe.send(packet)
    counts = cluster.counts(range(int(began) + 10, int(began) + 30))
if not any(packets for _, packets, _ in counts):
    rig.broken("pmacctd exported nothing")
rig.finish(sum(status == "complete" for status, _, _ in counts) >= 10, routers_rig.summary(counts))
