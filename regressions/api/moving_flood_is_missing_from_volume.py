"""A carpet at 1.5 times its subnet's limit is blocked, and goes on for 6 s. It then moves to one host inside the subnet, at five
times that host's limit and half of the subnet's, for 10 s. The edge posts its drops, and does not export them.

Right: the record's upper ends hold all of that. In the control the carpet does not move.
"""

import time

import history_rig as rig
import load_rig

SUBNET = "198.18.5.0/24"
with rig.Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,2M\n") as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(10)
    traffic.play("flood", lambda tick: [load_rig.record(f"198.18.5.{(30 * tick + n) % 250}") for n in range(30)])
    held = rig.wait_for(lambda: cluster.filters().get(SUBNET), 10) or rig.broken("the carpet was not blocked")
    traffic.end("flood")
    drops.rates[SUBNET] = 3_000_000
    time.sleep(6)
    drops.rates[SUBNET] = 3_000_000 if rig.is_control() else 1_000_000
    time.sleep(10)
    drops.rates.clear()
    time.sleep(15)
    totals = cluster.get("/attacks/" + held["rule_id"])["totals"]
    totals["complete"] or totals["volume_at_most"] or rig.broken("the record has no upper ends")
    most = (totals["volume_at_most"] or totals["volume"])["packets"]
    seconds = totals["flood_seconds_at_most"] or totals["flood_seconds"]
    rig.finish(most >= drops.total and seconds >= 16, f"{drops.total:,} packets in 16 s are given as at most {most:,} in {seconds} s")
