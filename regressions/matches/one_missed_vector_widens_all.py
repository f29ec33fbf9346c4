"""One vector that an edge misses has the rule widen every other vector too, though the counters show those stopped.

Input: a web server gets an ACK flood on TCP 9999, which its match stops whole, and a UDP flood whose samples are 100 bytes longer
than its packets, as in counters_widen_a_rule.
Right: UDP is widened, and the web visitors still pass. With --control the UDP samples are true.
"""

from sampled_rig import *

edge, short = Sampled(), datagram(4500, 900, FLOOD)
edge.packets = lambda: [web_visitor(), datagram(4500, random.randrange(40, 600), 30)]
edge.on_wire = lambda packet: short if packet[8:10] == bytes([FLOOD, 17]) else packet
with edge.cluster as cluster:
    edge.start()
    time.sleep(10)
    edge.packets = lambda: [web_visitor()] + [it for _ in range(8) for it in (
        datagram(4500, 900 if CONTROL else 1000, FLOOD), ip(stranger(), HOST, 6, tcp(high_port(), 9999, ACK, 200), FLOOD))] + [
        datagram(4500, random.randrange(40, 600), 30)]
    need(edge.matches, 15, "a rule")
    course = []
    for _ in range(50):
        course += [it for it in [edge.matches()] if it not in course[-1:]]
        time.sleep(0.4)
    usual, hostile = edge.shares()
finish(usual > 0.9, f"{usual:.0%} of the web visitors and {hostile:.0%} of the flood pass; the rule went {course}")
