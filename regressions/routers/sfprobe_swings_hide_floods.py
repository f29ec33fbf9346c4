"""Behind pmacct's sFlow, floods at over twice a limit worth 100 must be blocked when other traffic rises and falls.

It needs root and pmacctd, and runs in a network namespace of its own.
Input: real pmacctd with the sfprobe plugin and its defaults, unsampled. Innocent traffic to 250 hosts is 1,300 packets a second
for 5 s, then 3,100 for 4.3 s, and so on. Every 1.87 s another host gets 210 packets a second against a limit of 100, for 2.1 s
(or for FLOOD_S). There is no fault, and pmacctd never holds a sample for much over a second.
Right: all forty are blocked within 4 s of their start, which allows a second for the agent's turn (P1, D1).
With --control the innocent traffic stays at 3,100.
"""

import os
import time

import detect_rig
import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

LENGTH = float(os.environ.get("FLOOD_S", "2.1"))
FLOODS = {f"198.18.{10 + n}.7": 10 + n * 1.87 for n in range(0, 40, round(LENGTH / 2.1))}
PACKETS = {host: probes_rig.udp(host)[0] for host in FLOODS}
OTHERS = [probes_rig.udp(f"198.18.{200 + n % 50}.{n}")[0] for n in range(250)]

probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,100\n") as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 1; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    edge, began, due, sent, latest = detect_rig.Edge(cluster, 0.15), time.time(), 0, 0, 0
    for tick in range(9300):
        now = tick / 100
        time.sleep(max(0, began + now - time.time()))
        latest, due = max(latest, time.time() - began - now), due + (31 if CONTROL or now % 9.3 >= 5 else 13)
        while sent < due:
            sent += 1
            probe.send(OTHERS[sent % 250])
        for host, start in FLOODS.items():
            for _ in range(2 + (tick % 10 == 0) if start <= now < start + LENGTH else 0):
                probe.send(PACKETS[host])
    edge.is_over, windows = True, cluster.counts(range(int(began) + 10, int(began) + 85))
if latest > 0.1 or not edge.seen:
    rig.broken(f"the packets were sent up to {latest:.2f} s late, or nothing at all was blocked")
took = {start: (at := edge.first(host + "/32")) and at - began - start for host, start in FLOODS.items()}
missed, late = [round(start) for start, it in took.items() if not it], [round(it, 1) for it in took.values() if it and it > 4]
print("windows:", routers_rig.summary(windows))
rig.finish(not missed and not late, f"{len(missed)} of {len(FLOODS)} floods were never blocked (starts: {missed}); late ones took {late} s")
