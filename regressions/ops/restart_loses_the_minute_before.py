"""An orderly change of the certificate authority loses the whole minute before the one in progress.

Input: one router is steady throughout. The authority is replaced by docs/keys.md, and every node gets SIGTERM half a second
after a minute has ended. Every node starts again at once.

Right: only the minute in progress loses counts, so the minute before it is saved with its records.
With --control the nodes stop at half past the minute.
"""

import time
from collections import Counter

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster() as cluster:
        sent = Counter()
        Traffic(cluster, "198.18.9.1").play("count", lambda _: sent.update([int(time.time()) // 60 * 60]) or [])
        minute = int(time.time() + 8) // 60 * 60 + 60
        time.sleep(minute + 60 + (30 if CONTROL else 0.5) - time.time())
        cluster.stop(*cluster.role("controller"))
        cluster.declare_restore()
        cluster.start(*cluster.role("controller"))
        cluster.wait_ready()
        cluster.wait_saved(minute + 60)
        code, answer = cluster.api(f"/minutes/{minute}")
        print(answer)
        records = answer["total"]["records"] if code == 200 else 0
        return records > 0.99 * sent[minute], f"the minute before the restart answers {code}, with {records} of {sent[minute]} records"


judge(main)
