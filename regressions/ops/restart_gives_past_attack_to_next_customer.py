"""A controller's restart hands an ended attack's record to the customer who got the prefix afterwards.

Input: acme's host is flooded and blocked. The row is given to bolt through the API, and the rule is withdrawn right after, in the
seconds before that plan takes effect. Over five minutes later there is another reload, and then one controller is restarted.

Right (docs/after-an-attack.md): the record stays acme's, and bolt has none.
With --control no controller is restarted. With --real the five minutes pass, and no clock is moved.
"""

import sys
import time

from counts_rig import CONTROL, Cluster, Router, broken, finish

ROWS = "customer,prefix,host_pps\n{},198.18.0.0/24,100k\nother,198.19.0.0/24,{}\n"

with Cluster(ROWS.format("acme", "100k")) as cluster:
    flows = []
    Router(cluster, lambda _: flows)
    time.sleep(7)
    flows += [("198.18.0.7", "udp", 10, 100)] * 50
    time.sleep(5)
    flows.clear()
    time.sleep(5)
    rule = cluster.must("/rules")["rules"][0]["id"]
    cluster.must("/reload", {"customers": ROWS.format("bolt", "100k"), "based_on": 1})
    cluster.ask("controller-0", f"/api/v1/rules/{rule}", method="DELETE")
    time.sleep(20)
    if "--real" in sys.argv:
        time.sleep(295)
    else:
        cluster.move_clocks(cluster.skew + 300)
        time.sleep(8)
    cluster.must("/reload", {"customers": ROWS.format("bolt", "200k"), "based_on": 2})
    time.sleep(8)

    def listed():
        return {name: [it["id"] for it in cluster.must("/attacks?customer=" + name)["attacks"]] for name in ("acme", "bolt")}
    before = listed()
    if before != {"acme": [rule], "bolt": []}:
        broken(f"before the restart: {before}")
    if not CONTROL:
        cluster.processes["controller-1"].terminate()
        cluster.processes["controller-1"].wait()
        cluster.start("controller-1")
        cluster.wait_healthy("controller-1")
    time.sleep(8)
    after, owner, report = listed(), cluster.must("/attacks/" + rule)["customer"], cluster.must(f"/attacks/{rule}/report")
finish(after == before and owner == "acme", f"the record is {owner}'s; its report names bolt: {'bolt' in report}; the searches give {after}")
