"""Counts that the collector keeps for an unsaved minute must be saved, though the one replica that did not restart was paused.

Input: one router sends 100 records a second to a collector that never fails. Five seconds into a minute, one replica is paused. Thirty seconds later the
other two crash. After 310 s more the first is resumed, and the others start on their own disks.
Right: that minute is saved with every record (N7, M9, B25).
`--control` kills the first replica too, in place of pausing it, and so loses more than the trigger does.
"""

import time

import history_rig
import load_rig
from history_rig import broken, finish, is_control, sleep_until, wait_for

with history_rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100M\n") as cluster:
    traffic, (first, *others) = load_rig.Traffic(cluster, "198.18.200.1"), cluster.role("aggregator")
    start = int(time.time() + 8) // 60 * 60 + 60
    sleep_until(start + 5)
    cluster.kill(first) if is_control() else cluster.pause(first)
    sleep_until(start + 35)
    cluster.kill(*others)
    sleep_until(start + 345)
    cluster.start(first) if is_control() else cluster.resume(first)
    [cluster.start(it) for it in others]
    minute = wait_for(lambda: (it := cluster.get(f"/minutes/{start}")) and it["saved"] and it, 90, 1) or broken("the minute was not saved")
    sent, saved = sum(traffic.router.packets.get(it, 0) for it in range(start, start + 60)), minute["total"]["records"]
    finish(saved >= 0.99 * sent, f"the minute is saved as {minute['status']} with {saved} of {sent} records; {minute['missing']}")
