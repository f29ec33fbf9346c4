"""Windows and minutes must not be `complete` if they were counted under a plan that was no longer in force.

Input: acme and an address that nobody owns each get 100 kpps. The three controllers, which still reach one another, are cut off
from the other nodes. A reload that gives that address to bob is acknowledged. The cut heals after the next whole minute.
Right (C1, C2, G6, B15, B16, M4): the minute, a window in it and bob's history have bob's traffic, or are not `complete`.
A saved minute never changes, so for that `superseded` will do.
With --control nothing is cut.
"""

import time

from counts_rig import CONTROL, CuttableCluster, Router, broken, finish, own_namespaces

FILE = "customer,prefix\nacme,198.18.0.0/16\n"
own_namespaces("-n")
with CuttableCluster(FILE, lead=20) as cluster:
    router = Router(cluster, lambda _: [("198.18.0.7", "udp", 1, 100), ("198.19.0.7", "udp", 1, 100)] * 100)
    minute, controllers = cluster.first_minute, cluster.role("controller")
    cluster.until(minute - 12)
    if not CONTROL:
        cluster.cut([(a, b) for a in controllers for b in cluster.nodes if b not in controllers])
    cluster.must("/reload", {"customers": FILE + "bob,198.19.0.0/24\n", "based_on": 1})
    if cluster.now() > minute - 7:
        broken("the reload came too late")
    cluster.until(minute + 68)
    cluster.cut([])
    time.sleep(8)
    answers = {"minute": cluster.saved(minute), "window": cluster.must(f"/windows/{minute + 30}")}
    history = cluster.must(f"/series/minutes?from={minute}&to={minute + 60}&customer=bob")["points"][0]
truth = {"minute": router.packets(range(minute, minute + 60)), "window": router.packets([minute + 30])}
for name, answer in answers.items():
    print(name, {key: answer.get(key) for key in ("status", "missing", "revised", "superseded")}, [(row["key"], row["packets"]) for row in answer["rows"]], "of", truth[name])
is_right = all(answer["status"] != "complete" or answer.get("superseded") or answer["total"]["packets"] == truth[name] for name, answer in answers.items())
finish(is_right and not (history["status"] == "complete" and not history["count"]["packets"]), f"bob's history has {history['status']} {history['count']}")
