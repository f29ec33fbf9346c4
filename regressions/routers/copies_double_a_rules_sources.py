"""A rule's story must count a router's traffic once, though both copies of its export go to one collector.

Input: a steady IPFIX router carries 500 kpps to a host, and exports the same records from two ports.
Right: the rule's figure for that router is about 500 kpps. With --control there is one export.
"""

import random

import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    routers = [rig.Templated(10) for _ in range(1 if CONTROL else 2)]
    routers[-1].sequence = 5_000_000
    for tick, elapsed in rig.ticks(16):
        flows = [routers[0].flow(HOST, 1, more={8: f"203.0.113.{random.randrange(250)}", 7: random.randrange(1024, 65536)})
                 for _ in range(10 if elapsed >= 8 else 1)]
        for router in routers:
            cluster.send(router, router.datagram(*[router.template(), router.rate(1000)] if tick % 50 == 0 else [], router.data(flows)))
    rule = cluster.api("/rules")["rules"][0]
    exporters = cluster.api("/rules/" + rule["id"])["exporters"] or rig.broken("the rule names no router")
rig.finish(exporters[0]["packets"] < 650_000, f"a flood of 500000 packets a second is shown as {exporters}")
