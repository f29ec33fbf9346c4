"""A cover must go once its floods are over, like any rule.

Input: limits of 200k for a host and 1M for a /24, and a budget of 1. Three hosts of a /24 have 100k of usual UDP each, which
stays in the export under any filter. Two others are flooded for 3 s, and share a cover.
Right: every host is at half its limit and the /24 at 0.3 times, in plain sight, so the rule goes after 60 to 65 s.
The control has a budget of 10, and no cover.
"""

import time

from load_rig import Traffic, record
from rules_rig import CONTROL, Cluster, broken, finish, took, wait_for

with Cluster(settings={"budget": 10 if CONTROL else 1}) as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    traffic.play("usual", [record(f"198.18.1.{n}") for n in (50, 51, 52)])
    time.sleep(8)
    traffic.play("floods", [record(f"198.18.1.{n}", samples=4) for n in (2, 200)])
    time.sleep(3)
    traffic.end("floods")
    if not cluster.held():
        broken("no rule")
    gone = wait_for(lambda: not cluster.held(), 90, 0.5)
    held = {target: rule["live"] and rule["live"]["held"] for target, rule in cluster.rules().items()}
finish(gone is not None and gone < 67, f"the filters went {took(gone, 90)} {held}")
