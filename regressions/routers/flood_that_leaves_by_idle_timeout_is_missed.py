"""A flood must be blocked within 3 s of its record, though its router sends other records sooner.

Input: a steady NetFlow v9 router announces timeouts of 60 and 15 s. Its short TCP flows leave at once, as on a FIN. A UDP flood of
10 s at 5 times the limit leaves at the idle timeout. Right: it is blocked. In the control the TCP flows wait 15 s too.
"""

import time

import wire_rig
from rules_rig import CONTROL, Cluster, finish

with Cluster() as cluster:
    router, start = wire_rig.Templated(cluster, 0, 0, 9, 60, 15), time.time() + 10
    waiting = [("198.18.1.2", "udp", 10_000, 100, start, start + 10)]
    while (now := time.time()) < start + 33:
        ended = now - 15 * CONTROL
        router.send([("198.18.200.1", "tcp", 1, 100, ended, ended)] + ([waiting.pop()] if waiting and now > start + 25 else []))
        time.sleep(0.02)
    filters, alerts = list(cluster.held()), list(cluster.alerts())
    counted = cluster.must(f"/windows/{int(start) + 5}/counts", {"targets": ["198.18.1.2"]})["rows"][0]["packets"]
finish(filters == ["198.18.1.2/32"], f"8 s after its record: filters {filters}, alerts {alerts}, and {counted} packets in one of its seconds")
