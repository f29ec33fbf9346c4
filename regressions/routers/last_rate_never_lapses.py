"""A router's only sampling rate never lapses, however often its options leave it out.

Input: an IPFIX router sends options every second, with its timeouts and a rate of 1 in 1,000. After 8 s sampling is turned
off: the options go on, without the rate. 15 s (15 announcements) later a host gets 400 packets a second, against a limit
of 200,000. With --control the options say a rate of 0 instead of leaving it out.

Right: "an announced rate or timeout lapses when the router has left it out of its options three times running", and an
unknown rate is never guessed (docs/flow-export.md, X4). The host is not blocked, and no complete window has 400,000.
"""

import sys
import time

import rig

CONTROL, HOST = "--control" in sys.argv, "198.18.0.7"
with rig.Cluster(rig.binary()) as cluster:
    router, began = rig.Templated(10), time.time()
    for tick, elapsed in rig.ticks(32):
        if tick % 50 == 0:
            rate = {34: 1000} if elapsed < 8 else {34: 0} if CONTROL else {}
            row = {36: 1, 37: 1, **rate}
            router.send(cluster, router.datagram(router.template(), router.options([(field, 4) for field in row], [row])))
        flows = [router.flow("198.18.9.1", 1)] + [router.flow(HOST, 8, more={7: 1024 + tick})] * (elapsed >= 23)
        router.send(cluster, router.datagram(router.data(flows)))
    blocked, window = cluster.blocked(), cluster.windows([int(began) + 26], [HOST])[0]
packets = window["rows"][0]["packets"]
rig.finish(not blocked and (window["status"] != "complete" or packets < 1000), f"400 packets a second read as {packets} ({window['status']}); blocked: {blocked}")
