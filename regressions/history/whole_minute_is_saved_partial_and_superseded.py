"""A minute that lacks nothing must not be marked `superseded`, nor stay partial for good.

Input: one router sends 100 records a second to a collector that never fails. Two replicas are cut off for 145 s, while the third hears everything.
Right: the minute is saved with every record, and is not `superseded`, since no data came that it lacks (M3, docs/sketches.md).
It shows a race. `--control` cuts off only one replica.
"""

import time

import history_rig
import load_rig
from history_rig import broken, finish, is_control, sleep_until, wait_for

history_rig.private_network()
with history_rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100M\n") as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.200.1")
    hosts = [load_rig.record(f"198.18.{n % 250}.{n // 250 + 1}", "tcp") for n in range(3000)]
    traffic.play("busy", lambda tick: hosts[tick % 100::100])
    start = int(time.time() + 12) // 60 * 60 + 60
    sleep_until(start - 5)
    cluster.cut(cluster.role("aggregator")[1 + is_control():], cluster.nodes)
    sleep_until(start + 140)
    cluster.heal()
    time.sleep(25)
    minute = wait_for(lambda: (it := cluster.get(f"/minutes/{start}")) and it["saved"] and it, 60, 1) or broken("the minute was not saved")
    sent, saved = sum(traffic.router.packets.get(it, 0) for it in range(start, start + 60)), minute["total"]["records"]
    finish(saved >= 0.99 * sent and not minute["superseded"], f"it is saved as {minute['status']} with {saved} of {sent} records, superseded: {minute['superseded']}; {minute['missing']}")
