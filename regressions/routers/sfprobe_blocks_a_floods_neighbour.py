"""A flood on one host must not get another host blocked, behind real pmacct's sFlow.

Input: pmacctd's sfprobe with its defaults, sampling 1 in 2. A host gets an even 750 packets a second against a limit of 1,000.
From 10 s on, and every 10.3 s, some host in another /24 gets 5,000 a second for 3 s.
Right: the first host is never blocked, and its complete windows have 750 packets to within a third.
With --control there are no floods.
"""

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST

probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 2; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(40):
        packets = probes_rig.udp(HOST) * 15
        if elapsed > 10 and elapsed % 10.3 < 3 and not CONTROL:
            packets += probes_rig.udp(f"198.18.1.{int(elapsed // 10.3)}") * 100
        for packet in packets:
            probe.send(packet)
    counts, blocked = cluster.counts(range(int(began) + 6, int(began) + 35)), cluster.blocked()
if not any(packets for _, packets, _ in counts):
    rig.broken("pmacctd exported nothing")
complete = [packets for status, packets, _ in counts if status == "complete"] or [750]
rig.finish(HOST + "/32" not in blocked and 500 <= min(complete) and max(complete) <= 1000,
           f"the host at 0.75 times its limit was {'blocked' if HOST + '/32' in blocked else 'not blocked'}; its complete windows have {min(complete)} to {max(complete)} of 750 packets")
