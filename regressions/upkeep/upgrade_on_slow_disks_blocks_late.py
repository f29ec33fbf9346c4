"""On disks that take 200 ms to sync, an upgrade leaves new floods unblocked for about eight seconds.

Input: every sync of every node takes 200 ms. Another build is installed, `upgrade` is run, and a flood at five times its limit begins
in the second of the change.
Right: it is blocked within 5 s.
With --control the disks are as slow, and there is no upgrade. It needs `cc`.
"""

import load_rig
from machines_rig import *

cluster = Machines()
subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", cluster.root + "/slow.so", "-"], input=load_rig.SLOW_SYNC_C, text=True, check=True)
cluster.env = {"LD_PRELOAD": cluster.root + "/slow.so", "SLOW_SYNC_FILE": cluster.root + "/sync-ms"}
with cluster:
    traffic, edge = Traffic(cluster, "198.19.0.1"), EdgeWatcher(cluster)
    time.sleep(10)
    write(cluster.root + "/sync-ms", os.environ.get("SYNC_MS", "200"))
    time.sleep(3)
    if not CONTROL:
        cluster.install()
        code, order = cluster.ask("controller-0", "/api/v1/upgrade", {}, timeout=120)
        code == 200 or broken(f"the upgrade was refused: {order}")
        time.sleep(max(0, order["at"] / 1000 - time.time()))
    began = traffic.play("flood", [record("198.18.0.7")] * 10)
    delay = need(lambda: edge.first("198.18.0.7/32"), 60, "the block") - began
    traffic.worst_lag < 0.5 or broken("the router fell behind")
    finish(delay <= 5, f"the flood was blocked after {delay:.1f} s")
