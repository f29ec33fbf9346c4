"""A flood of twice a limit for two seconds is never blocked if its collector restarts between two turns of an sFlow agent.

Input: a steady agent sends once a second. A host whose limit is worth 200 gets twice that for two seconds, from the middle
of a turn. The collector is killed after the flood's first turn, and is back before the next, so no datagram is lost.
With --control it is not restarted.

Right: the host is blocked (P1, D1). A restart may cost time, but never a right answer (B25).
"""

import signal
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    agent = rig.Sflow()
    began = routers_rig.next_second(0.3)
    for turn, _ in rig.ticks(19, every=1):
        hosts = [f"198.18.9.{n}" for n in range(20)] + [HOST] * {10: 200, 11: 400, 12: 200}.get(turn, 0)
        samples = [agent.sample([rig.ipv4_record(host, 100)]) for host in hosts]
        for first in range(0, len(samples), 15):
            cluster.send(agent, agent.datagram(samples[first:first + 15]))
        if turn == 10 and not CONTROL:
            time.sleep(0.2)
            cluster.signal("collector-0", signal.SIGKILL)
            cluster.start("collector-0")
    blocked = cluster.blocked()
rig.finish(blocked == [HOST + "/32"], f"blocked: {blocked}")
