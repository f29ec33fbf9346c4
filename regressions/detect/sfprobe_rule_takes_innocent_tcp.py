"""Behind pmacct's sFlow, a rule must match only the protocol that carries the flood.

It needs root and pmacctd, and runs in a network namespace of its own.
Input: real pmacctd with the sfprobe plugin. Eight hosts get steady TCP at half their limit throughout. From 12 s on, one
after another gets a UDP flood at three times its limit for 3 s. There is no fault.
Right: every host gets a rule on udp alone.
With --control the same packets are exported by a prompt sFlow agent, and not in pmacct's turns of a second.
"""

import os
import struct
import time

import detect_rig
import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

LIMIT, TCP = 200, float(os.environ.get("TCP", "0.5"))
HOSTS = {f"198.18.{n}.7": 12 + 4.13 * n for n in range(8)}
SEGMENT = struct.pack("!HHIIBBHHH", 40000, 443, 1, 1, 0x50, 0x10, 100, 0, 0).ljust(100, b"x")

probes_rig.own_network("pmacctd")
with routers_rig.Cluster(customers=f"customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,{LIMIT},2G\n") as cluster, \
        probes_rig.Probe(cluster, "pmacctd sampling_rate: 1; plugins: sfprobe; sfprobe_receiver: TO") as probe:
    edge, agent, due, began, latest = detect_rig.Edge(cluster, 0.1), rig.Sflow("127.0.0.2"), {}, time.time(), 0
    for tick in range(4800):
        time.sleep(max(0, began + tick / 100 - time.time()))
        latest, packets = max(latest, time.time() - began - tick / 100), []
        for host, start in HOSTS.items():
            whole, due[host] = divmod(due.get(host, 0) + TCP * LIMIT / 100, 1)
            packets += [probes_rig.ipv4(host, 6, SEGMENT)] * int(whole)
            packets += probes_rig.udp(host) * (3 * LIMIT // 100 if start <= tick / 100 < start + 3 else 0)
        if CONTROL:
            for first in range(0, len(packets), 7):
                cluster.send(agent, agent.datagram([agent.sample([rig.raw_header(rig.ethernet(it), len(it) + 18)], rate=1)
                                                    for it in packets[first:first + 7]]))
        else:
            for packet in packets:
                probe.send(packet)
    edge.is_over = True
    rules = {rule["target"]: "+".join(rule["protocols"]) for rule in cluster.api("/rules")["rules"]}
if latest > 0.1 or len(rules) != len(HOSTS):
    rig.broken(f"packets were sent up to {latest:.2f} s late, and the rules are {rules}")
wrong = [target for target, protocols in rules.items() if protocols != "udp"]
rig.finish(not wrong, f"{len(wrong)} of {len(rules)} rules against UDP floods also drop the host's steady TCP: {rules}")
