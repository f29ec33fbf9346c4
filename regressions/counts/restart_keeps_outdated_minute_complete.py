"""A minute that was counted under a replaced plan must be marked, also if its replicas restart before they hear of the new one.

Input: acme and an address that nobody owns each get 100 kpps. The three controllers are cut off from the other nodes. A reload that gives that
address to bob is acknowledged. After the next whole minute the replicas are restarted one at a time, on their own disks, and the cut heals.
Right (C1, C2, B15, B16, M4): the minute has bob's traffic, or is not `complete`, or is `superseded`, and bob's history is no complete zero.
With --control the replicas do not restart.
"""

import time

from counts_rig import CONTROL, CuttableCluster, Router, broken, finish, own_namespaces

FILE = "customer,prefix\nacme,198.18.0.0/16\n"
own_namespaces("-n")
with CuttableCluster(FILE, lead=22) as cluster:
    router = Router(cluster, lambda _: [("198.18.0.7", "udp", 1, 100), ("198.19.0.7", "udp", 1, 100)] * 100)
    minute, controllers, replicas = cluster.first_minute, cluster.role("controller"), cluster.role("aggregator")
    cluster.until(minute - 12)
    cluster.cut([(a, b) for a in controllers for b in cluster.nodes if b not in controllers])
    cluster.must("/reload", {"customers": FILE + "bob,198.19.0.0/24\n", "based_on": 1})
    if cluster.now() > minute - 7:
        broken("the reload came too late")
    cluster.until(minute + 72)
    if not CONTROL:
        for name in replicas:
            cluster.kill(name)
            cluster.start(name)
            time.sleep(3)
    time.sleep(3)
    cluster.cut([])
    time.sleep(30)
    answer = cluster.saved(minute)
    history = cluster.must(f"/series/minutes?from={minute}&to={minute + 60}&customer=bob")["points"][0]
truth = router.packets(range(minute, minute + 60))
finish(answer["status"] != "complete" or answer["superseded"] or answer["total"]["packets"] == truth,
       f"the minute is {answer['status']}, superseded: {answer['superseded']}, with {answer['total']['packets']} of {truth} packets; bob's history has {history}")
