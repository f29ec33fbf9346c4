"""A link's count leaves out what is not routed IP, and is called exact, so a full link has no warning.

Input: an sFlow agent's link of 1 Gbit/s, which is at 98%. Half of its frames carry IP to a customer, and half carry an Ethernet
pseudowire under an MPLS label.
Right: all that enters by a link is counted, so it has a warning. At the least its count is not called exact.
With --control the second half is IP to an address that nobody owns.
"""

from warnings_rig import *

with link_cluster("127.0.0.2") as cluster:
    agent, to = Sflow(), collector(cluster)
    agent.agent = "127.0.0.2"
    plain = lambda host: rig.ethernet(rig.ip_packet(host, length=1182))[:128]
    frames = [plain(HOST), plain("100.64.1.1") if CONTROL else pseudowire(1200)]
    for _ in ticks(40):
        agent.send(to, agent.datagram([agent.sample([rig.raw_header(it, 1200)]) for it in frames]))
    judge_link(cluster, 100_000 * 1220 * 8 / 1e9)
