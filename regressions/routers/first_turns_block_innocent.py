"""An sFlow agent's first turns at a collector get hosts at 0.74 times their limit blocked, as after a collector's restart.

Input: turns like those of real pmacctd's sfprobe: a long one after 0.82 or 0.88 s, when its buffer is full, and the rest of the
second on its timer. Two hosts have an even 740 packets a second, against a limit of 1,000. The collector is killed, and is
back before the next long turn. With --control it is not restarted.

Right: neither host is blocked (D5, D6), since a node's restart never causes a block (D24, B25).
"""

import signal
import time

import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER

with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n") as cluster:
    agent = rig.Sflow()
    agent.uptime = lambda fine=agent.uptime: fine() // 1000 * 1000
    began = routers_rig.next_second()

    def turn(at, each):
        samples = [agent.plain(host, length=120, rate=1) for _ in range(each) for host in (HOST, OTHER)]
        time.sleep(max(0, began + at - time.time()))
        if time.time() > began + at + 0.1:
            rig.broken("a turn left late")
        for datagram in [agent.datagram(samples[first:first + 6]) for first in range(0, len(samples), 6)]:
            cluster.send(agent, datagram)

    for second in range(16):  # The first three seconds have only the small turn.
        if second == 10 and not CONTROL:
            if cluster.blocked():
                rig.broken("a host was blocked before the restart")
            cluster.signal("collector-0", signal.SIGKILL)
            cluster.start("collector-0")
        full = 0.82 if second % 2 else 0.88
        if second >= 3:
            turn(second + full, round(740 * full))
        turn(second + 1, 740 - round(740 * full))
    blocked = cluster.blocked()
rig.finish(not blocked, f"blocked: {blocked}")
