"""A collector's retirement is accepted where its drain is refused, and floods then pass.

Input: one undeclared router, and two collectors. collector-0 gets the whole export. collector-1
  thin (the default): gets its IPv4, and none of its IPv6, which is a quarter of the records;
  drained: gets a full copy, but is drained, and is stopped after the reload, as the drain allowed;
  restart: gets nothing. The reload is refused, and the controllers are then restarted one at a time.
collector-0 is retired, and stopped if the plan has lost it. A flood at three times the limit follows.
With --control collector-1 gets a full copy and is not drained.

Right (CHANGELOG.md): a reload that retires a collector makes the same check as a drain, and controllers that restart take no
files that a reload refuses. So the retirement is refused, or the flood is blocked.
"""

import random
import sys
import threading
import time

import rig
from load_rig import Router, record
from ops_rig import CONTROL, CUSTOMERS, Cluster, judge, say, until

KIND = next((it for it in ("drained", "restart") if it in sys.argv), "thin")
VICTIM = "2001:db8:100::beef"


def some(host):
    return record(host, source=random.getrandbits(31), size=random.randrange(60, 1400))


def export(cluster, flood):
    first, second = Router(cluster, 0, 0), Router(cluster, 0, 1)
    for _ in rig.ticks(300, 0.02):
        four = [some(f"198.18.9.{random.randrange(200)}") for _ in range(18)]
        six = [*map(some, [f"2001:db8:100::{random.randrange(200)}" for _ in range(6)] + [VICTIM] * 12 * flood.is_set())]
        first.send(four + six)
        if CONTROL or KIND != "restart":
            second.send(four + six * (CONTROL or KIND == "drained"))


def main():
    with Cluster(CUSTOMERS + "acme,2001:db8:100::/40,200k,20G\n", options=["--collectors", 2]) as cluster:
        flood = threading.Event()
        threading.Thread(target=export, args=[cluster, flood], daemon=True).start()
        time.sleep(30)
        if KIND == "drained" and not CONTROL:
            say(cluster.must("drain", "collector-1", "--for", "1h"))
        drain = cluster.cli("drain", "collector-0", "--for", "1s")
        say("drain:", drain.stdout, drain.stderr)
        cluster.must("retire", "collector-0")
        reload = cluster.cli("reload")
        say("reload:", reload.stdout, reload.stderr)
        if KIND == "restart":
            cluster.restart(*cluster.role("controller"))
            time.sleep(8)
        if any(node["name"] == "collector-0" for node in cluster.get("/status")["nodes"]):
            return not CONTROL, "collector-0 stays"
        cluster.stop("collector-0", *["collector-1"] * (KIND == "drained" and not CONTROL))
        time.sleep(12)
        flood.set()
        is_blocked = until(lambda: any(VICTIM in target for target in cluster.filters()), 12)
        status, window = cluster.cli("status"), cluster.api(f"/windows/{int(time.time()) - 6}")[1]
        say(status.stdout, window)
        return is_blocked, (f"the drain exits {drain.returncode} and the reload {reload.returncode}; collector-0 is retired, the flood is "
                            f"{'' if is_blocked else 'not '}blocked, `status` exits {status.returncode}, a window is {window.get('status')}")


judge(main)
