"""An upgrade loses the counts that the replicas already had from a collector which has stopped in the same minute.

Input: two routers send 100 records a second, each to its own collector. At second 40 of a minute, collector-1 is stopped in good order.
Its router's records are in complete windows until then. `upgrade --without collector-1` follows at once, as the manual says.
Right: the saved minute has all the records that the complete windows showed.
With --control the collector is stopped just the same, and there is no upgrade.
"""

from machines_rig import *

with Machines(collectors=2) as cluster:
    routers = [Traffic(cluster, background, number, number) for number, background in enumerate(["198.18.0.1", "198.19.0.1"])]
    minute = (int(time.time()) + 45) // 60 * 60
    time.sleep(minute + 40 - time.time())
    of_bolt = lambda answer: sum(row["records"] for row in answer.get("rows", []) if row["key"] == "bolt")
    windows = [cluster.api(f"/windows/{second}?by=customer") for second in range(minute, minute + 38)]
    shown = sum(of_bolt(it) for it in windows if it.get("status") == "complete")
    shown > 1000 or broken("too few windows were complete")
    cluster.stop("collector-1")
    if not CONTROL:
        cluster.install()
        say(cluster.must("upgrade", "--without", "collector-1"))
    saved = need(lambda: (it := cluster.api(f"/minutes/{minute}?by=customer")).get("saved") and it, 90, "the saved minute")
    finish(of_bolt(saved) >= shown, f"complete windows had {shown} of bolt's records, and their saved minute has {of_bolt(saved)}")
