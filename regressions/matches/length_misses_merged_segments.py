"""At an nftables edge a match by length misses TCP segments that the kernel has merged, and the flood passes.

Input: a switch ahead of the edge sends sFlow at 1 in 10. A web server gets 600 usual packets a second, and then uploads at
6,000 a second, each a train of ten segments of 1,500 bytes. The edge's device has generic receive offload, as Linux's drivers
do by default, so netfilter sees a train as one packet. A short flush timer stands in for a card's interrupt batching.
Right: less than the limit of 2,000 packets a second passes.
With --control the device has no receive offload.
"""

from packets_rig import *


def segment(src, port, number):
    body = tcp(port, 443, ACK, 1480, seq=1 + 1460 * number)
    words = struct.unpack("!16H", rig.packed(src) + rig.packed(HOST) + struct.pack("!HH", 6, len(body)) + body[:20])
    return ip(src, HOST, 6, body[:16] + struct.pack("!H", 0xFFFF - sum(words) % 0xFFFF) + body[18:], FLOOD, ident=number)


def flood():
    return [segment(src, port, number) for src, port in [(stranger(), high_port()) for _ in range(12)] for number in range(10)]


def export(packets):
    samples = [switch.sample([rig.raw_header(rig.ethernet(it)[:128], len(it) + 18)], rate=10) for it in packets if random.random() < 0.1]
    for first in range(0, len(samples), 7):
        switch.send(cluster, switch.datagram(samples[first:first + 7]))


cluster, switch = router(), rig.Sflow()
line = Line(polled=not CONTROL)
if not CONTROL:
    sh("unshare", "--mount", "sh", "-c", "mount -t sysfs none /sys && echo 300000 > /sys/class/net/outside/gro_flush_timeout")
address, port = cluster.nodes["collector-0"]["flows"].split(":")
cluster.flows = (address, int(port))
with cluster:
    result = play(cluster, line, lambda: [web_visitor() for _ in range(12)], flood, export=export)
judge_flood(*result)
