"""An order for a link that is repeated under its key, since its controller died while making it, must be finished or fail.

Input: a link at 100%, where 200 rows each get 0.15% of it in NTP, so an order needs about 70 rows. Each sync of a controller's disk takes 30 ms.
The controller that was asked is killed once the first rule is listed. The client repeats its request at another, under the same key.
Right: a 200 means that the link is under 90%.
With --control nothing is killed.
"""

import signal

from links_rig import *

with link_cluster(wide_rows([(f"c{n}", f"198.18.{n}.0/24") for n in range(201)]), slow_disks=True) as cluster:
    router = Exporter(cluster)
    router.streams = {n: (f"198.18.{n}.7", 15, NTP) for n in range(200)} | {"usual": ("198.18.200.7", 7000, {})}
    needs_warning(cluster)
    time.sleep(8)
    leader = cluster.leader()
    asked = next(it for it in cluster.role("controller") if it != leader)
    cluster.slow_syncs(30, *cluster.role("controller"))
    body, key = {"link": "exchange", "matches": ["udp src-port 123"]}, {"Idempotency-Key": "one-change"}
    first = threading.Thread(target=lambda: request(cluster, "POST", "/links/rules", body, headers=key, node=asked))
    first.start()
    wait_for(cluster.filters, 10, every=0.002) or broken("no first rule")
    CONTROL or cluster.signal(asked, signal.SIGKILL)
    first.join()
    time.sleep(1)
    code, relief = request(cluster, "POST", "/links/rules", body, headers=key, node=leader)
    print("errors:", {it["error"] for it in relief["rows"]} if code == 200 else relief)
    judge_relief(cluster, router.streams.values(), code, relief)
