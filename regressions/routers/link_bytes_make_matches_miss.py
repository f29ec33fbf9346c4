"""A router whose byte counts include the Ethernet header gets a filter that drops none of the flood.

Input: NetFlow v5 as Open vSwitch sends it, which counts 14 bytes more than each IP packet has. For 30 s a host gets 2,000 UDP
packets a second, of 128 bytes and from many sources and ports, against a limit of 1,000. An nftables edge forwards the same packets.
Right: in the last 10 s the edge forwards under half of them (INTERFACE.md: "what it leaves is under the limit").
With --control the records have the IP packets' bytes.
"""

import random
import struct
import time

import edges_rig
import probes_rig
import rig
from edges_rig import CONTROL

HOST, LENGTH, dice = "198.18.0.7", 128, random.Random(1)

edges_rig.own_network()
wire, router, passed = edges_rig.Wire(), rig.V5(), []
with edges_rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n", ['{ kind = "nftables" }']) as cluster:
    address, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows = address, int(port)
    for _, elapsed in rig.ticks(38):
        now, host = time.time(), HOST if elapsed >= 8 else "198.18.9.9"
        count = 4 if host == HOST else 1
        datagram = bytearray(router.datagram([(host, 1, LENGTH + 14 * (not CONTROL), now, now)] * count, rate=10))
        for at in range(24, len(datagram), 48):
            src, ports = f"203.0.113.{dice.randrange(1, 255)}", struct.pack("!HH", dice.randrange(1024, 65536), 443)
            datagram[at:at + 4], datagram[at + 32:at + 36] = rig.packed(src), ports
            body = (ports + struct.pack("!HH", LENGTH - 20, 0)).ljust(LENGTH - 20, b"x")
            if elapsed >= 28:
                passed.append(probes_rig.forwarded(wire, probes_rig.ipv4(host, rig.UDP, body, src=src)))
        router.send(cluster, datagram)
    rules = {target: (rule["state"], rule["matches"]) for target, rule in cluster.rules().items()}
if not rules:
    rig.broken("the flood got no rule")
rig.finish(sum(passed) < len(passed) / 2, f"the edge forwards {sum(passed)} of {len(passed)} packets of a flood at twice the limit, under {rules}")
