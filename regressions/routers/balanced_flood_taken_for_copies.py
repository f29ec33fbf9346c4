"""Two halves of one flood must add up, though the same reflectors show in both.

Input: a steady sFlow agent samples 1 in 1,000, and a load balancer sends its datagrams to two collectors in turn. No sample goes
to both. It has 2 ordinary samples a second. From 10 s on, 100 NTP reflectors send a host twice its limit for 20 s.
Right: the host is blocked within 3 s, and each second of the flood has its 400,000 packets.
With --nat two IPFIX packet reporters behind one address each have half, and send to one collector.
With --control the flood has 60,000 reflectors.
"""

import random
import sys

import load_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST

NAT = "--nat" in sys.argv[2:]


def frame(host, sender, ports):
    source = f"198.19.{sender // 250}.{sender % 250}"
    return rig.ethernet(rig.ip_packet(host, src=source, payload=rig.transport(rig.UDP, ports=ports)))[:96]


with routers_rig.Cluster(collectors=2) as cluster:
    edge, agent = load_rig.EdgeWatcher(cluster, every=0.1), rig.Sflow()
    reporters = [rig.Templated(10, fields=[(10, 4), (14, 4), (312, 2), (315, 96)]) for _ in range(2)]
    reporters[1].sequence = 9_000_000
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(30):
        frames = [frame(f"198.18.9.{tick % 200}", tick, (random.randrange(1024, 65536), 443))] * (tick % 25 == 0)
        frames += [frame(HOST, random.randrange(60_000 if CONTROL else 100), (123, 80)) for _ in range(8 if elapsed >= 10 else 0)]
        if frames and NAT:
            router = reporters[tick % 2]
            sets = [router.template(), router.rate(1000)] if tick % 50 in (0, 25) else []
            cluster.send(router, router.datagram(*sets, router.data([{10: 1, 14: 2, 312: 518, 315: it} for it in frames])))
        elif frames:
            cluster.send(agent, agent.datagram([agent.sample([rig.raw_header(it, 518)]) for it in frames]), tick % 2)
    edge.is_over, at = True, edge.first(HOST + "/32")
    counts = cluster.counts(range(int(began) + 12, int(began) + 26))
took = None if at is None else at - began - 10
rig.finish(took is not None and took <= 3 and all(packets >= 350_000 for _, packets, _ in counts),
           ("never blocked" if took is None else f"blocked after {took:.1f} s") + f"; 400000 packets a second read as {routers_rig.summary(counts)}")
