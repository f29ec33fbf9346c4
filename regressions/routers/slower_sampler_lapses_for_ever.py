"""A sampling rate that is still announced must stay in force.

Input: one steady NetFlow v9 router has two samplers, both 1 in 1,000. It announces the first every 10 s and the second every
60 s. Nothing is lost, and no rate changes. Through the second, a host gets twice its limit from 101 s to 104 s.
Right: the host is blocked within 3 s.
With --quick the periods are 1 and 10 s, and the flood begins at 15 s. With --control both are announced equally often.
"""

import sys

import load_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER

OFTEN, SELDOM = (1, 10) if "--quick" in sys.argv[2:] else (10, 60)
ONSET = SELDOM + 4 * OFTEN + 1

with routers_rig.Cluster() as cluster:
    edge = load_rig.EdgeWatcher(cluster, every=0.1)
    router = rig.Templated(9, fields=[*rig.BASE_FIELDS, (22, 4), (21, 4), (48, 4)])
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(2 * SELDOM + 6):
        due = [sampler for sampler, every in ((1, OFTEN), (2, OFTEN if CONTROL else SELDOM)) if tick % (50 * every) == 0]
        if due:
            rows = [{48: sampler, 50: 1000} for sampler in due]
            cluster.send(router, router.datagram(router.template(), router.options([(48, 4), (50, 4)], rows)))
        flows = [router.flow("198.18.9.9", 1, more={48: 1, 7: 1024 + tick}), router.flow(OTHER, 2, more={48: 2, 7: 1024 + tick})]
        flows += [router.flow(HOST, 8, more={48: 2, 7: 1024 + tick})] * (0 <= elapsed - ONSET < 3)
        cluster.send(router, router.datagram(router.data(flows)))
    edge.is_over, at = True, edge.first(HOST + "/32")
    counts = cluster.counts(range(int(began) + SELDOM, int(began) + 2 * SELDOM), OTHER)
took = None if at is None else at - began - ONSET
rig.finish(took is not None and took <= 3,
           ("never blocked" if took is None else f"blocked after {took:.1f} s") + f"; 100000 packets a second read as {routers_rig.summary(counts)}")
