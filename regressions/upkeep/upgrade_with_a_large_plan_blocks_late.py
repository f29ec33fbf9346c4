"""With a plan of a million rows, an upgrade leaves new floods unblocked for over five seconds.

Input: a plan of 1,000,000 rows has been reloaded twice, with one row changed, and there are 100 records a second. Another build is
installed, `upgrade` is run, and a flood at five times its limit begins in the second of the change.
Right: it is blocked within 5 s. The longest time for which any controller's thread waited for a core is not counted.
With --control the plan has 1,000 rows. It needs 4 GB of memory, and four idle cores.
"""

import glob

from machines_rig import *


def waits():
    """For how many seconds each of the controllers' threads has been ready to run, but without a core."""
    paths = [path for name in cluster.role("controller") for path in glob.glob(f"/proc/{cluster.processes[name].pid}/task/*/schedstat")]
    return {path: int(text.split()[1]) / 1e9 for path in paths if (text := subprocess.run(["cat", path], capture_output=True).stdout)}


rows = "".join(f"c{n // 10},10.{n >> 13}.{n >> 5 & 255}.{(n & 31) * 8}/29,200k\n" for n in range(1000 if CONTROL else 1_000_000))
with Machines(CUSTOMERS + rows) as cluster:
    traffic, edge = Traffic(cluster, "198.19.0.1"), EdgeWatcher(cluster)
    for limit in ("300k", "400k"):
        edit(cluster.dir + "/customers.csv", lambda text: re.sub(r"(bolt,.*,)\w+", rf"\g<1>{limit}", text, count=1))
        cluster.must("reload")
    cluster.ship()
    time.sleep(5)
    cluster.install()
    code, order = cluster.ask("controller-0", "/api/v1/upgrade", {}, timeout=200)
    code == 200 or broken(f"the upgrade was refused: {order}")
    before = waits()
    time.sleep(max(0, order["at"] / 1000 - time.time()))
    began = traffic.play("flood", [record("198.18.0.7")] * 10)
    delay = need(lambda: edge.first("198.18.0.7/32"), 90, "the block") - began
    waited = max(seconds - before.get(path, 0) for path, seconds in waits().items())
    print(*cluster.log("controller-0").splitlines()[-8:], *cluster.log("collector-0").splitlines()[-2:], sep="\n")
    delay <= 5 or delay - waited > 5 or broken(f"the machine is busy: {delay:.1f} s, of which {waited:.1f} s were waits for a core")
    finish(delay <= 5, f"the flood was blocked after {delay:.1f} s, of which {waited:.1f} s were waits for a core")
