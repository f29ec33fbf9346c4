"""A router that carried none of a flood holds no rule, also after the rule's target has moved to another shard.

Input: three shards. A second router exports other addresses' traffic and never announces its sampling rate (with --silent it stops
exporting after the floods instead). Eight hosts are flooded for 5 s through the first router. A reload then gives each host's /24 a row
of its own, with the same limits, which puts some of them on other shards. With --restart all replicas restart instead.
Right: every rule ends about 60 s after its flood. In the control there is no reload. WAIT=700 checks that the hold ends after ten minutes.
"""

import os
import struct
import sys
import time

from load_rig import Router, Traffic, record
from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish, wait_for

WAIT, IS_SILENT = int(os.environ.get("WAIT", "100")), "--silent" in sys.argv
with Cluster(shards=3) as cluster:
    first, other = Traffic(cluster, "198.18.200.1"), Traffic(cluster, "198.18.201.1", 1) if IS_SILENT else None
    if not IS_SILENT:
        bare = Router(cluster, 1)

        def export(tick):
            if tick % 100 == 0:
                fields = [(8, 4), (12, 4), (153, 8), (4, 1), (2, 4), (1, 4)]
                bare.datagram(2, struct.pack("!HH", 256, len(fields)) + b"".join(struct.pack("!HH", *it) for it in fields))
            bare.datagram(256, struct.pack("!IIQBII", 0xC0000201, 0xC612C901 + tick % 50, int(time.time() * 1000), 6, 1, 500), 1)
            return []
        first.play("other router", export)
    time.sleep(15)
    first.play("floods", [record(f"198.18.{n}.2", "udp", 8) for n in range(8)])
    time.sleep(5)
    first.end("floods")
    if len(cluster.rules()) != 8:
        broken("not the expected rules")
    if IS_SILENT:
        other.is_over = True
    if "--restart" in sys.argv:
        cluster.kill(*cluster.role("aggregator"))
        [cluster.start(name) for name in cluster.role("aggregator")]
    elif not CONTROL:
        rows = "".join(f"acme,198.18.{n}.0/24,200k,1M,20M\n" for n in range(8))
        cluster.must("/reload", {"customers": CUSTOMERS + rows, "based_on": cluster.must("/plans/current")["version"]})
    took = wait_for(lambda: not cluster.rules(), WAIT, 1)
    left = {target: (rule["live"]["quiet_seconds"], rule["live"]["held"]) for target, rule in cluster.rules().items()}
finish(not left, f"all ended within {took:.0f} s" if took else f"{len(left)} of 8 rules stand after {WAIT} s: {left}")
