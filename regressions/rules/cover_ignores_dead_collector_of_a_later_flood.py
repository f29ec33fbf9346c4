"""A cover must be held by the dead collector of any flood that it stands for, one that began under it included.

Input: a budget of 1. Two short floods through collector-0 make a /24 cover. A third host of the /24 is then flooded through
collector-1, and stays in the export. After 15 s collector-1 dies.
Right: that collector carried 4 times the limit, so the cover stays. The control has a budget of 10, and no cover.
"""

import time

from load_rig import Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish, wait_for

with Cluster(collectors=2, settings={"budget": 10 if CONTROL else 1}) as cluster:
    first, second = Traffic(cluster, "198.18.200.1"), Traffic(cluster, "198.18.201.1", 1, 1)
    time.sleep(8)
    first.play("floods", [record(f"198.18.1.{n}", samples=4) for n in (2, 200)])
    time.sleep(3)
    first.end("floods")
    time.sleep(8)
    second.play("flood", [record("198.18.1.77", samples=8)])
    time.sleep(15)
    target = "198.18.1.77/32" if CONTROL else "198.18.1.0/24"
    if target not in cluster.held():
        broken("no filter")
    cluster.kill("collector-1")
    gone = wait_for(lambda: target not in cluster.held(), 85, 0.5)
finish(gone is None, "the filter stayed" if gone is None else f"the cover ended {gone:.0f} s after the collector of its lasting flood died")
