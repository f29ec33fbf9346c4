"""Traffic that came under a higher limit must not be judged by a lower one.

Input: a host has 1M packets a second for 10 s, under a limit of 2M. Once that is over, its limit is lowered to 200k, and 3 s
later another customer is added. The router has a 30 s timeout, and sends each record 15 s after its flow's end.
Right: no rule, since the host was never over the limit in force. The control leaves out the second change.
"""

import threading
import time

import wire_rig
from rules_rig import CONTROL, Cluster, finish, wait_for

HEAD = "customer,prefix,host_pps,subnet_pps,prefix_pps\n"
with Cluster(HEAD + "acme,198.18.0.0/16,2M,10M,20M\n") as cluster:
    start = time.time() + 7
    end = start + 10

    def export():
        router, waiting = wire_rig.Templated(cluster, 0, 0, 9, 30, 15), [("198.18.1.2", "tcp", 10_000, 100, start, end)]
        while True:
            ended = time.time() - 15
            router.send([("198.18.200.1", "tcp", 1, 100, ended, ended)] + ([waiting.pop()] if waiting and ended > end else []))
            time.sleep(0.02)

    threading.Thread(target=export, daemon=True).start()
    time.sleep(end + 1 - time.time())
    lower = HEAD + "acme,198.18.0.0/16,200k,10M,20M\n"
    cluster.must("/reload", {"customers": lower, "based_on": 1})
    time.sleep(3)
    if not CONTROL:
        cluster.must("/reload", {"customers": lower + "bravo,198.19.0.0/24,200k,10M,20M\n", "based_on": 2})
    blocked = wait_for(cluster.held, 18)
    filters = list(cluster.held())
finish(blocked is None, "no filter" if blocked is None else f"{filters} was blocked for traffic at half its limit, which had ended before the limit was lowered")
