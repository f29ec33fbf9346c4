"""Behind pmacct's sFlow, a host at a steady 0.75 times its limit must not be blocked when other traffic rises and falls.

It needs root and pmacctd, and runs in a network namespace of its own.
Input: real pmacctd with the sfprobe plugin and its defaults, unsampled. All traffic together steps through 1,100, 1,400, 1,700,
2,100, 2,100 and 1,700 packets a second, about a second each. Four hosts get an even 75 packets a second against a limit of 100,
from 0, 18, 36 and 54 s on. The rest is spread thinly over 250 other hosts. There is no flood and no fault.
Right: nothing is blocked (D5, D6).
With --control all traffic together stays at 1,700.
"""

import os
import time

import detect_rig
import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

LIMIT = int(os.environ.get("LIMIT", "100"))
STEPS = [1700] * 6 if CONTROL else [1100, 1400, 1700, 2100, 2100, 1700]
STEADY = [probes_rig.udp(f"198.18.{n}.7")[0] for n in range(4)]
OTHERS = [probes_rig.udp(f"198.18.{200 + n % 50}.{n}")[0] for n in range(250)]

probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers=f"customer,prefix,host_pps\nacme,198.18.0.0/16,{LIMIT}\n") as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 1; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    edge, began, due, sent, latest = detect_rig.Edge(cluster, 0.15), time.time(), 0, 0, 0
    for tick in range(9000):
        time.sleep(max(0, began + tick / 100 - time.time()))
        latest, due = max(latest, time.time() - began - tick / 100), due + STEPS[tick // 103 % 6] / 100
        for packet in STEADY[:1 + tick // 1800] if tick % 4 else ():
            probe.send(packet)
            sent += 1
        while sent < due:
            sent += 1
            probe.send(OTHERS[sent % 250])
    edge.is_over, rules, heard = True, cluster.blocked(), cluster.health()
if latest > 0.1 or not heard:
    rig.broken(f"the packets were sent up to {latest:.2f} s late, or pmacctd exported nothing")
rig.finish(not edge.seen, f"{len(rules)} of 4 hosts at a steady {75 / LIMIT:.2f} times their limit got a rule: {edge.story(began)}")
