"""With pmacct's `nfprobe_tstamp_usec`, traffic at 0.6 times a limit is blocked.

Input: pmacctd's nfprobe (IPFIX, 1 in 2, timeouts of 1 s) with `nfprobe_tstamp_usec: true`, which gives elements 154 and 155
as 16 bytes of seconds and microseconds. A host gets an even 600 packets a second against a limit of 1,000.
With --control that setting is left out.

Right: the host is never blocked (D5), and its complete windows have 600 packets to within a third.
"""

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST

PLUGIN = "plugins: nfprobe; nfprobe_receiver: TO; nfprobe_version: 10; nfprobe_timeouts: maxlife=1:expint=1:general=1:udp=1"
probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster, \
        probes_rig.Probe(cluster, f"pmacctd sampling_rate: 2; {PLUGIN}" + ("" if CONTROL else "; nfprobe_tstamp_usec: true")) as probe:
    began = routers_rig.next_second()
    for _ in rig.ticks(24):
        for packet in probes_rig.udp(HOST) * 12:
            probe.send(packet)
    counts, blocked = cluster.counts(range(int(began) + 7, int(began) + 18)), cluster.blocked()
if not any(packets for _, packets, _ in counts):
    rig.broken("pmacctd exported nothing")
complete = [packets for status, packets, _ in counts if status == "complete"] or [600]
rig.finish(not blocked and 400 <= min(complete) and max(complete) <= 800, f"complete windows have {min(complete)} to {max(complete)} of 600 packets; blocked: {blocked}")
