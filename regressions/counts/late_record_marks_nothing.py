#!/usr/bin/env python3
"""A record for a saved minute whose windows are gone, which comes while its collector is paused for 3 s.

Input: a minute of 600,000 packets is saved as complete. 140 s after its end the router exports one more record of that minute,
with 5,000,000 packets. The collector is paused for 3 s just then, and reads the record afterwards.
Right (the contract: a saved minute never changes, and "later data marks it `superseded`"): the minute says `"superseded": true`.
With --control the collector is not paused.
"""

import signal
import time

import load_rig
from counts_rig import CONTROL, NOW, Cluster, Router, broken, finish


class LateRouter(Router):
    late = []  # noqa: RUF012

    def send(self, flows):
        super().send(flows)
        while self.late:
            self.datagram(256, load_rig.record("198.18.0.9", "udp", 5000).replace(NOW, self.late.pop().to_bytes(8, "big")), 1)


with Cluster("customer,prefix\nacme,198.18.0.0/16\n") as cluster:
    router, minute = LateRouter(cluster, lambda _: [("198.18.0.7", "udp", 10, 100)]), cluster.first_minute
    if cluster.saved(minute)["status"] != "complete":
        broken("the minute is not complete")
    cluster.until(minute + 200)
    if not CONTROL:
        cluster.signal("collector-0", signal.SIGSTOP)
    router.late.append(minute * 1000 + 10_500)
    time.sleep(3)
    cluster.signal("collector-0", signal.SIGCONT)
    time.sleep(15)
    reply = cluster.must(f"/minutes/{minute}")
    print(cluster.metrics("aggregator-0-0", "too_old"))
finish(reply["superseded"], f"the minute is {reply['status']} with {reply['total']['packets']} of 5600000 packets, and superseded is {reply['superseded']}")
