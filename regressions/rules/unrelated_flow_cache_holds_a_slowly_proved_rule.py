"""A router that never carried a flood must not hold its rule.

Input: a host limit of 20,000 packets a second (worth 20). A prompt IPFIX router exports a flood at 1.25 times for 20 s, which takes about 13 s
to prove. Another router has a flow cache with an active timeout of 60 s, and never carries anything for that host. There is no fault.
Right: the rule goes 60 to 65 s after the flood (75 are allowed). In the control the flood is at 5 times, and is proved at once.
With ACTIVE=300 in the environment the other router's timeout is 300 s.
"""

import os
import time

from rules_rig import CONTROL, Cluster, Traffic, broken, finish, record, took, wait_for
from wire_rig import Templated

TARGET, ACTIVE = "198.18.0.7/32", int(os.environ.get("ACTIVE", "60"))
LONGEST = 150 if ACTIVE < 100 else 330
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,20k\n") as cluster:
    cache, traffic, one = Templated(cluster, 0, 0, 9, ACTIVE), Traffic(cluster, "198.18.200.1", number=5), record("198.18.0.7")

    def other_router(tick):
        if tick % 5 == 0:
            cache.send([(f"198.18.201.{tick % 199}", "tcp", 1, 100)])
        return []

    traffic.play("other router", other_router)
    time.sleep(10)
    traffic.play("flood", lambda tick: [one] * (CONTROL or tick % 4 == 0))
    time.sleep(20)
    traffic.end("flood")
    over = time.time()
    if TARGET not in cluster.rules():
        broken("the flood got no rule")
    while time.time() < over + LONGEST and (rule := cluster.rules().get(TARGET)):
        live = rule["live"] or {}
        print(f"{time.time() - over:.0f} s: quiet {live.get('quiet_seconds')}, held: {live.get('held')}", flush=True)
        wait_for(lambda: TARGET not in cluster.rules(), 15, 1)
    ended = None if TARGET in cluster.rules() else time.time() - over
finish(ended is not None and ended <= 75, f"beside an unrelated timeout of {ACTIVE} s, the rule ended {took(ended, LONGEST)}")
