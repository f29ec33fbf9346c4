"""A router that carries only innocent traffic must not hold a rule for its timeout.

Input: a NetFlow v9 router announces an active timeout of 60 s, and promptly exports a host's steady 130k of short TCP flows, which is
0.65 times its limit. Another router, with no timeout, carries a UDP flood on that host for 10 s. Everything is exported. No fault.
With --cover, the TCP is 400k over 40 other hosts of a /24, and two floods share that /24 as their cover.
Right: the rule goes 60 to 65 s after the flood. In the control the first router announces no timeout.
"""

import sys
import threading
import time

import wire_rig
from load_rig import Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish, took, wait_for

COVER = "--cover" in sys.argv


def usual(router):
    began = time.time()
    for tick in range(10**6):
        time.sleep(max(0, began + tick / 10 - time.time()))
        router.send([(f"198.18.0.{20 + n}", "tcp", 1, 100) for n in range(40)] if COVER else [("198.18.0.7", "tcp", 13, 100)])


with Cluster(settings={"budget": 1}) as cluster:
    threading.Thread(target=usual, args=[wire_rig.Templated(cluster, 0, 0, 9, None if CONTROL else 60)], daemon=True).start()
    traffic = Traffic(cluster, "198.18.200.1", 1)
    time.sleep(15)
    traffic.play("flood", [record(host, samples=6) for host in ["198.18.0.7"] + ["198.18.0.250"] * COVER])
    time.sleep(10)
    traffic.end("flood")
    over = time.time()
    if [item["protocols"] for item in cluster.held().values()] != [["udp"]]:
        broken("not the expected rule")
    time.sleep(50)
    print(cluster.cli("rules"))
    gone = wait_for(lambda: cluster.filters() == {}, 80, 0.3) and time.time() - over
finish(gone is not None and 60 <= gone <= 67, f"the rule went {took(gone, 130)}")
