"""Behind a flow cache with an ordinary timeout, a rule must take the protocol that has risen, and not the host's steady one.

It needs root and softflowd, and runs in a network namespace of its own.
Input: real softflowd exports NetFlow v9 with an active timeout of 15 s. Each of eight hosts gets one steady flow (ESP, GRE or
UDP) at half its limit throughout. From about 35 s on, each also gets a lasting flood of other protocols, which takes it to 1.25
or 2.1 times its limit. There is no fault.
Right: no rule matches the host's steady protocol.
With --control the active timeout is 1 s.
"""

import struct
import time

import detect_rig
import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

LIMIT, RATE = 200, 2
KINDS = {"esp": (50, bytes(60)), "gre": (47, bytes(60)), "icmp": (1, b"\x08" + bytes(59)),
         "udp": (17, struct.pack("!HHHH", 40000, 443, 60, 0).ljust(60)), "ntp": (17, struct.pack("!HHHH", 123, 443, 60, 0).ljust(60)),
         "dns": (17, struct.pack("!HHHH", 53, 443, 60, 0).ljust(60)),
         "tcp": (6, struct.pack("!HHIIBBHHH", 40000, 443, 1, 1, 0x50, 0x10, 100, 0, 0)),
         "syn": (6, struct.pack("!HHIIBBHHH", 40001, 443, 1, 1, 0x50, 0x02, 100, 0, 0))}
MIX = {"ntp": 0.4, "dns": 0.4, "syn": 0.4, "icmp": 0.4}
CASES = [("esp", {"udp": 0.75}), ("gre", {"udp": 0.75}), ("udp", {"tcp": 0.75}), ("udp", {"tcp": 0.75}),
         ("esp", MIX), ("gre", MIX), ("esp", {"udp": 0.8, "ntp": 0.8}), ("udp", {"tcp": 0.8, "icmp": 0.8})]
streams = []
for n, (steady, flood) in enumerate(CASES):
    for kind, load, start in [(steady, 0.5, n * 1.1)] + [(kind, load, 35 + n * 0.37) for kind, load in flood.items()]:
        streams.append([probes_rig.ipv4(f"198.18.{n}.7", *KINDS[kind]), load, start, 0])

probes_rig.own_network("softflowd")
TIMEOUTS = f"-t maxlife={1 if CONTROL else 15} -t udp=5 -t expint=1"
with routers_rig.Cluster(customers=f"customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,{LIMIT},2G\n") as cluster, \
        probes_rig.Probe(cluster, f"softflowd -v 9 -s {RATE} {TIMEOUTS}") as probe:
    edge, began, latest = detect_rig.Edge(cluster, 0.2), time.time(), 0
    for tick in range(7500):
        time.sleep(max(0, began + tick / 100 - time.time()))
        latest = max(latest, time.time() - began - tick / 100)
        packets = probes_rig.udp(f"198.18.250.{tick % 200}", 1024 + tick) * RATE
        for stream in streams:
            packet, load, start, sent = stream
            stream[3] = max(0, int((tick / 100 - start) * load * LIMIT / RATE))
            packets += [packet] * (RATE * (stream[3] - sent))
        for packet in packets:
            probe.send(packet)
    edge.is_over = True
if latest > 0.2 or len(edge.seen) != len(CASES):
    rig.broken(f"packets were sent up to {latest:.2f} s late, and the filters are {sorted(edge.seen)}")
wrong = 0
for n, (steady, flood) in enumerate(CASES):
    last = edge.seen[f"198.18.{n}.7/32"][-1][1]
    wrong += steady in last["protocols"]
    print(f"steady {steady} at 0.5, flood {flood}: the filter matches {detect_rig.matches(last)}")
rig.finish(not wrong, f"{wrong} of {len(CASES)} filters drop the host's steady protocol")
