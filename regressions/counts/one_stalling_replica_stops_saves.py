#!/usr/bin/env python3
"""A partial minute, while one replica of three keeps stalling.

Input: steady traffic, with one lost datagram, so that the minute is partial. From ten seconds before the minute's end,
aggregator-0-2 is paused for 1.05 s and runs for 0.5 s, over and over, as on a machine that swaps or is throttled. The other
two replicas, the collector and the controllers are left alone.
Right (the contract): the minute is saved "within 15 s of its last window settling, while every shard has a majority".
A window settles within 4 s of its end. With --control the replica is paused once, and stays so.
"""

import signal
import threading
import time

from counts_rig import CONTROL, Cluster, Router, broken, finish

LONGEST = 60

with Cluster("customer,prefix\nacme,198.18.0.0/16\n") as cluster:
    router, minute, over = Router(cluster, lambda _: [("198.18.0.7", "udp", 10, 100)]), cluster.first_minute, threading.Event()

    def stall():
        while not over.is_set():
            cluster.signal("aggregator-0-2", signal.SIGSTOP)
            over.wait(None if CONTROL else 1.05)
            cluster.signal("aggregator-0-2", signal.SIGCONT)
            over.wait(0.5)

    cluster.until(minute + 20)
    router.sequence += 40
    cluster.until(minute + 50)
    staller = threading.Thread(target=stall, daemon=True)
    staller.start()
    cluster.until(minute + 62)
    took = reply = None
    while took is None and cluster.now() < minute + 60 + LONGEST:
        code, answer = cluster.get(f"/minutes/{minute}")
        reply = answer if code == 200 else reply
        took = cluster.now() - minute - 60 if code == 200 and answer["saved"] else time.sleep(0.3)
    over.set()
    staller.join()
    print(reply)
    if not reply or reply["status"] != "partial":
        broken("the minute is not partial")
    if took is None:
        cluster.saved(minute)
        print(f"it was saved {cluster.now() - minute - 60 - LONGEST:.1f} s after the stalls ended")
finish(took is not None and took <= 19, f"saved {took:.1f} s after its end" if took else f"not saved {LONGEST} s after its end, with two healthy replicas")
