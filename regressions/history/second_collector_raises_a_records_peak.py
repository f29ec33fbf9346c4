"""A record must not count both copies of an export that gains a second collector in mid-flood.

Input: four routers carry a flood of 1 Mpps to two collectors. A site dies and returns. Eight seconds later, every router begins to
send each datagram to the other collector too.
Right: no second of the record, and so not its peak, is over 1.1 Mpps.
With --control the routers keep one collector.
"""

import random
import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"


class Twice:
    """A socket that also sends everything to a second address."""

    def __init__(self, socket, second):
        self.socket, self.second = socket, second

    def sendto(self, datagram, first):
        for address in (first, self.second):
            self.socket.sendto(datagram, address)


rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", collectors=2) as cluster:
    site = [cluster.role(role)[1] for role in ("collector", "aggregator", "controller")]
    routers = [load_rig.Traffic(cluster, "198.18.9.1", n, n % 2) for n in range(4)]
    time.sleep(8)
    for traffic, samples in zip(routers, (2, 3, 2, 3), strict=True):
        traffic.play("flood", [load_rig.record(HOST, samples=samples)])
    rule = rig.wait_for(lambda: cluster.rule(HOST + "/32"), 5) or rig.broken("the flood got no rule")
    cluster.kill(*site)
    time.sleep(10)
    for name in site:
        cluster.start(name)
    time.sleep(7.5 + random.random())
    for number, traffic in enumerate([] if rig.is_control() else routers):
        # The second collector holds each router's records until its next template, and those come one after another.
        traffic.router.templates_at = time.time() + 0.15 * number
        traffic.router.socket = Twice(traffic.router.socket, routers[1 - number % 2].router.to)
    time.sleep(25)
    if max(traffic.worst_lag for traffic in routers) > 0.3:
        rig.broken("the script was held up")
    record = cluster.get("/attacks/" + rule["id"])
    peak, curve = record["totals"]["peak"]["packets"], [it["seen"] and it["seen"]["packets"] // 1000 for it in record["curve"]]
    rig.finish(peak <= 1_100_000, f"1 Mpps have a recorded peak of {peak:,}; the curve in kpps is {curve}")
