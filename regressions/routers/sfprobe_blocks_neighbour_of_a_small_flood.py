"""Behind real pmacct's sFlow, a flood at 2.2 times a limit gets another host blocked at 0.74 times its own.

Input: pmacctd's sfprobe with its defaults, unsampled. A host gets an even 740 packets a second against a limit of 1,000.
From 10 s on, and every 7.3 s, some host in another /24 gets 2,200 a second for 3 s. With --control there are no floods.

Right: the first host is never blocked (D5, D6).
"""

import os
import random
import time

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST

probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster, \
        probes_rig.Probe(cluster, f"pmacctd sampling_rate: {os.environ.get('RATE', '1')}; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    began, latest = routers_rig.next_second(), 0
    start, steady = time.monotonic(), probes_rig.udp(HOST)
    for tick, elapsed in rig.ticks(60):
        packets = steady * (15 if tick % 5 else 14)
        if elapsed > 10 and (elapsed - 10) % 7.3 < 3 and not CONTROL:
            packets += probes_rig.udp(f"198.18.1.{int((elapsed - 10) // 7.3)}") * 44
        random.shuffle(packets)
        for packet in packets:
            probe.send(packet)
        latest = max(latest, time.monotonic() - start - elapsed)
    counts, blocked = cluster.counts(range(int(began) + 6, int(began) + 55)), cluster.blocked()
if latest > 0.1 or not any(packets for _, packets, _ in counts):
    rig.broken(f"the packets were sent up to {latest:.2f} s late, or pmacctd exported nothing")
complete = [packets for status, packets, _ in counts if status == "complete"] or [740]
rig.finish(HOST + "/32" not in blocked, f"the host at 0.74 times its limit was {'blocked' if HOST + '/32' in blocked else 'not blocked'}; "
           f"its complete windows have {min(complete)} to {max(complete)} of 740 packets, sent at most {latest * 1000:.0f} ms late")
