"""A flow cache that carries only a host's usual traffic must not hold its rule for a timeout.

Input: a NetFlow v9 router with an active timeout of 20 s carries a host's steady 40k of UDP in one long flow, which is a fifth of
its limit. Another router, with no timeout, carries a UDP flood on that host for 10 s. Everything is exported. No fault.
Right (R8, R30): the rule goes 60 to 65 s after the flood. In the control the long flow is TCP.
"""

import itertools
import threading
import time

import wire_rig
from load_rig import Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish, took, wait_for

HOST, TIMEOUT = "198.18.0.7", 20


def usual(router):
    began = time.time()
    for tick in itertools.count(1):
        time.sleep(max(0, began + tick / 10 - time.time()))
        now, out = time.time(), [("198.18.200.2", "tcp", 1, 100)]
        if tick % (10 * TIMEOUT) == 0:
            out.append((HOST, "tcp" if CONTROL else "udp", 40 * TIMEOUT, 100, now - TIMEOUT, now))
        router.send(out)


with Cluster() as cluster:
    threading.Thread(target=usual, args=[wire_rig.Templated(cluster, 0, 0, 9, TIMEOUT)], daemon=True).start()
    traffic = Traffic(cluster, "198.18.200.1", 1)
    time.sleep(TIMEOUT + 5)
    traffic.play("flood", [record(HOST, samples=6)])
    time.sleep(10)
    traffic.end("flood")
    over = time.time()
    if [item["protocols"] for item in cluster.held().values()] != [["udp"]]:
        broken("not the expected rule")
    gone = wait_for(lambda: cluster.filters() == {}, 70, 0.3) and time.time() - over
finish(gone is not None and 60 <= gone <= 67, f"the rule went {took(gone, 70)}")
