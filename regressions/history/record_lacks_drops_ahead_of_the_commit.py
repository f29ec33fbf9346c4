"""A record that says `complete` must have what the edges dropped before the rule was committed.

Input: each sync of the controllers takes 1.3 s, so a commit is slow. A flood is proved early in a second, and its provisional
filter drops 1 Mpps for two seconds.
Right (U6): `totals.dropped` is what the edge reported, or `complete` is false.
With --control the syncs are quick.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", slow_disks=True) as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(7)
    cluster.slow_syncs(0 if rig.is_control() else 1300, *cluster.role("controller"))
    rig.sleep_until(int(time.time()) + 2)
    traffic.play("flood", [load_rig.record(HOST, samples=10)])
    rig.wait_for(lambda: HOST + "/32" in cluster.filters(), 5, 0.01) or rig.broken("the flood got no filter")
    traffic.end("flood")
    drops.rates[HOST + "/32"] = 1_000_000
    time.sleep(2)
    drops.rates.clear()
    cluster.slow_syncs(0, *cluster.role("controller"))
    time.sleep(15)
    record = cluster.get("/attacks/" + cluster.rule(HOST + "/32")["id"])
totals = record["totals"]
rig.finish(not totals["dropped_complete"] or totals["dropped"]["packets"] >= 0.95 * drops.total,
           f"the commit took {record['acknowledged_at'] - record['detected_at']} ms; the edge reported {drops.total} packets, "
           f"and the record has {totals['dropped']['packets']} with complete={totals['dropped_complete']}")
