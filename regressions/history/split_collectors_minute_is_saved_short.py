"""A minute must not be saved without counts that the shard has, and that running collectors keep.

Input: two collectors, each with a router that sends 100 records a second. For the last 20 s of a minute and 12 s more, collector-0
reaches only the first replica, and collector-1 only the second. The replicas reach each other throughout, and no node fails.
Right: the minute is saved with every record.
With --control both collectors reach the first replica.
"""

import time

import history_rig
import load_rig
from history_rig import broken, finish, is_control, sleep_until, wait_for

history_rig.private_network()
with history_rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,1G\n", collectors=2) as cluster:
    routers = [load_rig.Traffic(cluster, f"198.18.{n}.1", n, n).router for n in range(2)]
    first, second, third = cluster.role("aggregator")
    start = int(time.time() + 6 + 20) // 60 * 60
    sleep_until(start + 40)
    cluster.cut(["collector-0"], [second, third])
    cluster.cut(["collector-1"], [second if is_control() else first, third])
    sleep_until(start + 72)
    cluster.heal()
    minute = wait_for(lambda: (it := cluster.get(f"/minutes/{start}")) and it["saved"] and it, 60, 1) or broken("the minute was not saved")
    sent, saved = sum(it.packets.get(epoch, 0) for it in routers for epoch in range(start, start + 60)), minute["total"]["records"]
    finish(saved >= 0.99 * sent, f"the minute is saved as {minute['status']} with {saved} of {sent} records")
