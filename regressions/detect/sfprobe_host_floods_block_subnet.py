"""Behind pmacct's sFlow, floods on a few addresses of a /24 must block those addresses, and not the /24.

It needs root and pmacctd, and runs in a network namespace of its own.
Input: real pmacctd with the sfprobe plugin, and 400 packets a second of background. A host may take 100 packets a second and
a /24 400. In each of ten /24s in turn, nine hosts get UDP at 2.2 times their limit for 3 s. Each turn starts a tenth of a
second later in its second. There is no fault.
Right: 90 rules on hosts, and none on a /24.
With --control the same packets are exported by a prompt sFlow agent.
"""

import os
import time

import detect_rig
import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

LOAD, HOSTS = float(os.environ.get("LOAD", "2.2")), int(os.environ.get("HOSTS", "9"))
STARTS = [12 + 7.1 * n for n in range(10)]

probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers="customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,100,400\n") as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 1; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    edge, agent, began, latest = detect_rig.Edge(cluster, 0.1), rig.Sflow("127.0.0.2"), routers_rig.next_second(), 0
    for tick in range(8400):
        time.sleep(max(0, began + tick / 100 - time.time()))
        latest = max(latest, time.time() - began - tick / 100)
        packets = [probes_rig.udp(f"198.18.{200 + n}.{tick % 200}")[0] for n in range(4)]
        for n, start in enumerate(STARTS):
            if start <= tick / 100 < start + 3:
                packets += [probes_rig.udp(f"198.18.{n}.{10 + host}")[0] for host in range(HOSTS)] * (int((tick + 1) * LOAD) - int(tick * LOAD))
        if CONTROL:
            for first in range(0, len(packets), 7):
                cluster.send(agent, agent.datagram([agent.sample([rig.raw_header(rig.ethernet(it), len(it) + 18)], rate=1)
                                                    for it in packets[first:first + 7]]))
        else:
            for packet in packets:
                probe.send(packet)
    edge.is_over = True
    wide = [rule["target"] for rule in cluster.api("/rules")["rules"] if rule["target"].endswith("/24")]
if latest > 0.1 or not edge.seen:
    rig.broken(f"packets were sent up to {latest:.2f} s late, and there are {len(edge.seen)} filters")
for n, start in enumerate(STARTS):
    hosts = sorted(states[0][0] - began - start for target, states in edge.seen.items() if target.startswith(f"198.18.{n}.1"))
    at = edge.first(f"198.18.{n}.0/24")
    print(f"phase {start % 1:.1f}: {len(hosts)} hosts" + (f" at {hosts[0]:.2f} to {hosts[-1]:.2f} s" if hosts else "")
          + (f", and the /24 at {at - began - start:.2f} s" if at else ""))
count = sum(target.endswith("/24") for target in edge.seen)
rig.finish(not count, f"{count} of {len(STARTS)} /24s were blocked whole; still listed as rules: {wide}")
