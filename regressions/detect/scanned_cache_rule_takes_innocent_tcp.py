"""Behind a flow cache that is scanned every few seconds, a rule against a plain UDP flood must not take the host's steady TCP.

It needs root and softflowd, and runs in a network namespace of its own.
Input: real softflowd exports NetFlow v9, with timeouts of 30 s (active), 10 s (idle) and 2 s (closed TCP), and a scan every
5 s. Ten hosts get short TCP connections, evenly, at half their limit throughout. Each gets a UDP flood at four times its
limit for 2 s, at its own phase of the scan. There is no fault.
Right: every host gets a rule on udp alone.
With --control the idle timeout is 2 s, so that the flood is exported as soon as the TCP beside it.
"""

import os
import struct
import time

import detect_rig
import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

HOSTS = {f"198.18.{n}.7": 30 + 1.5 * n for n in range(10)}
SCAN, IDLE = int(os.environ.get("SCAN", "5")), 2 if CONTROL else int(os.environ.get("IDLE", "10"))
TIMEOUTS = f"-t maxlife=30 -t udp={IDLE} -t tcp={IDLE} -t tcp.fin=2 -t tcp.rst=2 -t expint={SCAN}"


def segment(host, number):
    """A connection has ten samples: a SYN, eight ACKs and a reset."""
    flags = {0: 0x02, 9: 0x14}.get(number % 10, 0x10)
    return probes_rig.ipv4(host, 6, struct.pack("!HHIIBBHHH", 20000 + number // 10, 443, 1, 1, 0x50, flags, 100, 0, 0).ljust(200))


probes_rig.own_network("softflowd")
with routers_rig.Cluster(customers="customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,200,2G\n") as cluster, \
        probes_rig.Probe(cluster, "softflowd -v 9 -s 2 " + TIMEOUTS) as probe:
    edge, began, latest = detect_rig.Edge(cluster, 0.2), time.time(), 0
    for tick in range(100 * (52 + IDLE + SCAN)):
        time.sleep(max(0, began + tick / 100 - time.time()))
        latest = max(latest, time.time() - began - tick / 100)
        packets = probes_rig.udp(f"198.18.250.{tick % 200}", 1024 + tick)
        for host, start in HOSTS.items():
            packets += [segment(host, tick // 2)] * (tick % 2)
            packets += probes_rig.udp(host) * (4 if start <= tick / 100 < start + 2 else 0)
        for packet in packets:  # softflowd samples every second packet
            probe.send(packet)
            probe.send(packet)
    edge.is_over = True
filters = [detect_rig.matches(states[-1][1]) for _, states in sorted(edge.seen.items())]
if latest > 0.1 or len(filters) != len(HOSTS):
    rig.broken(f"packets were sent up to {latest:.2f} s late, and the filters are {filters}")
wrong = sum(it != "udp" for it in filters)
rig.finish(not wrong, f"{wrong} of {len(filters)} rules against UDP floods also drop the host's steady TCP: {filters}")
