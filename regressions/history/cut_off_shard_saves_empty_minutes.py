"""A shard that was cut off must save the counts that its collector kept for it, and not empty minutes.

Input: one router sends 3,100 records a second to a collector that never fails. For 310 s each of the shard's replicas is cut off from every other node. Then the network heals.
With `--together`, the replicas still reach each other.
Right: the minutes of the outage are saved with every record (N7, B25), as docs/failures.md says of a shard that is out of reach.
`--control` kills the replicas for the same time, in place of cutting them off.
"""

import sys
import time

import history_rig
import load_rig
from history_rig import broken, finish, is_control, sleep_until, wait_for

OUTAGE_S = 310

history_rig.private_network()
with history_rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100M\nbig,10.0.0.0/12,100M\n") as cluster:
    traffic, replicas = load_rig.Traffic(cluster, "198.18.200.1"), cluster.role("aggregator")
    hosts = [load_rig.record(f"10.{n // 250}.{n % 250}.9", "tcp") for n in range(3000)]
    traffic.play("busy", lambda tick: hosts[tick % 100::100])
    time.sleep(8)
    began = time.time()
    if is_control():
        cluster.kill(*replicas)
    else:
        cluster.cut(replicas, [it for it in cluster.nodes if it not in replicas or "--together" not in sys.argv])
    sleep_until(began + OUTAGE_S)
    cluster.heal()
    [cluster.start(it) for it in cluster.dead()]
    time.sleep(20)
    short = 0
    for first in range(int(began) // 60 * 60 + 60, int(began) + OUTAGE_S - 59, 60):
        minute = wait_for(lambda: (it := cluster.get(f"/minutes/{first}")) and it["saved"] and it, 90, 1) or broken("a minute was not saved")
        sent, saved = sum(traffic.router.packets.get(it, 0) for it in range(first, first + 60)), minute["total"]["records"]
        print(f"the minute from {first - began:.0f} s is saved as {minute['status']} with {saved} of {sent} records, superseded: {minute.get('superseded')}", minute["missing"])
        short += saved < 0.99 * sent
    finish(not short, f"{short} saved minutes lack counts that the collector had kept")
