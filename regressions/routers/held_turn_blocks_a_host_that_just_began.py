"""An sFlow agent that holds one turn over to the next gets 0.74 times a limit blocked, if that host's traffic has just begun.

Input: as in thin_sflow_turn_hides_a_backlog, which is what real pmacctd does by itself: 370 samples each second, then a turn
with one, and then one with the 739 that are left. The traffic moves from one host to another as the thin turn begins.
With --control it moves two seconds earlier.

Right: a backlog with no times of its own is spread over its stall, and 0.75 times a limit is never blocked (D6, D21).
"""

import sys

import rig

MOVES_AT = 12 if "--control" in sys.argv else 14
with rig.Cluster(rig.binary(), "customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster:
    agent = rig.Sflow()
    agent.uptime = lambda fine=agent.uptime: fine() // 1000 * 1000
    for turn, _ in rig.ticks(19, every=1, within=0.2):
        count, host = {14: 1, 15: 739}.get(turn, 370), "198.18.0.7" if turn < MOVES_AT else "198.18.1.8"
        samples = [agent.plain(host, length=120, rate=2) for _ in range(count)]
        for datagram in [agent.datagram(samples[first:first + 6]) for first in range(0, count, 6)]:
            agent.send(cluster, datagram)
    blocked = cluster.blocked()
rig.finish(not blocked, f"blocked: {blocked}")
