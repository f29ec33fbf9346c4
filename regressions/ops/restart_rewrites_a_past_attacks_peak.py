"""A controller's restart adds the customer's own traffic to an ended attack's peak and vectors, if the row's limits have changed since.

Input: a host has 2 M pps of its own TCP, and a UDP flood of 300 k pps over `udp_pps` = 100k. The rule is withdrawn. Later `udp_pps`
is taken out of the row, and over five minutes after that there is another reload. Then one controller is restarted.

Right (docs/after-an-attack.md): "Where a limit on one kind of traffic was crossed, the figures hold only the flood's kinds", so the
ended record does not change.
With --control no controller is restarted. With --real the five minutes pass, and no clock is moved.
"""

import sys
import time

from counts_rig import CONTROL, Cluster, Router, finish

ROWS = "customer,prefix,host_pps,host_bps,udp_pps,subnet_pps\nacme,198.18.0.0/24,10M,100G,{},20M\nother,198.19.0.0/24,{},,,\n"

with Cluster(ROWS.format("100k", "100k")) as cluster:
    own = flows = [("198.18.0.7", "tcp", 40, 100)] * 50
    Router(cluster, lambda _: flows)
    time.sleep(9)
    flows = [own[0], ("198.18.0.7", "udp", 6, 100)] * 50
    time.sleep(5)
    flows = own
    time.sleep(8)
    rule = cluster.must("/rules")["rules"][0]["id"]
    cluster.ask("controller-0", f"/api/v1/rules/{rule}", method="DELETE")
    time.sleep(12)
    cluster.reload(ROWS.format("", "100k"))
    if "--real" in sys.argv:
        time.sleep(305)
    else:
        cluster.move_clocks(cluster.skew + 300)
        time.sleep(8)
    cluster.reload(ROWS.format("", "200k"))

    def figures():
        record = cluster.must("/attacks/" + rule)
        return record["totals"]["peak"]["packets"], record["totals"]["complete"], record["vectors"]
    before = figures()
    if not CONTROL:
        cluster.processes["controller-1"].terminate()
        cluster.processes["controller-1"].wait()
        cluster.start("controller-1")
        cluster.wait_healthy("controller-1")
    time.sleep(8)
    after = figures()
finish(after == before, f"peak, complete and vectors were {before}, and are {after}")
