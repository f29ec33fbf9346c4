"""An sFlow agent that sends once a second, and holds one turn's samples over to the next, gets 0.74 times a limit blocked.

Input: what real pmacctd's sfprobe did by itself in 3 of 13 minutes of steady traffic: a turn of 370 samples each second,
then a turn with one sample, and then one with the 739 that are left. With --control every turn has 370.

Right: a backlog with no times of its own is spread over its stall, and 0.75 times a limit is never blocked (D6, D21).
"""

import sys

import rig

CONTROL, HOST = "--control" in sys.argv, "198.18.0.7"
with rig.Cluster(rig.binary(), "customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster:
    agent = rig.Sflow()
    agent.uptime = lambda fine=agent.uptime: fine() // 1000 * 1000
    for turn, _ in rig.ticks(20, every=1):
        count = 370 if CONTROL else {14: 1, 15: 739}.get(turn, 370)
        samples = [agent.plain(HOST, length=120, rate=2) for _ in range(count)]
        for datagram in [agent.datagram(samples[first:first + 6]) for first in range(0, count, 6)]:
            agent.send(cluster, datagram)
    blocked = cluster.blocked()
rig.finish(not blocked, f"blocked: {blocked}")
