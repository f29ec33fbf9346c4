"""A rule must end, though its flood came through a router whose active timeout is 150 s.

Input: a NetFlow v9 router announces an active timeout of 150 s, which is the longest that windows wait. One flood at 4 times the
limit lasts 12 s, and its record is sent at once. After that the host gets nothing. There is no fault.
Right: the rule goes 60 s and one timeout after the flood (230 s are allowed, and it is watched for 400). The control has 120 s.
"""

import os
import time

from cache_rig import Cache
from rules_rig import CONTROL, Cluster, broken, finish, took, wait_for

TARGET, ACTIVE = "198.18.0.7/32", int(os.environ.get("ACTIVE", "120" if CONTROL else "150"))
with Cluster() as cluster:
    cache = Cache(cluster, ACTIVE)
    time.sleep(10)
    cache.flood("198.18.0.7")
    time.sleep(12)
    over = cache.flood()
    if wait_for(lambda: TARGET in cluster.rules(), 10) is None:
        broken("the flood got no rule")
    while time.time() < over + 400 and (rule := cluster.rules().get(TARGET)):
        live = rule["live"] or {}
        print(f"{time.time() - over:.0f} s: quiet {live.get('quiet_seconds')}, held: {live.get('held')}", flush=True)
        wait_for(lambda: TARGET not in cluster.rules(), 20, 1)
    ended = None if TARGET in cluster.rules() else time.time() - over
finish(ended is not None and ended <= ACTIVE + 80, f"behind a timeout of {ACTIVE} s, the rule ended {took(ended, 400)}")
