"""An ended attack's record must not take in the next attack on the same address, when only one link is cut.

Input: as record_takes_in_the_next_attack.py, but the follower is cut off from the leader alone. A flood of 300 kpps gets a rule, which the
operator withdraws. A later flood of 3 Mpps gets a new rule.
Right (U4, U6, B25): the other follower, which is cut off from nothing, gives the first record a peak of 300 kpps.
With --control the follower and the leader are not cut.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"
rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(8)
    traffic.play("flood", [load_rig.record(HOST, samples=3)])
    time.sleep(5)
    traffic.end("flood")
    first, leader = cluster.rule(HOST + "/32") or rig.broken("the flood got no rule"), cluster.leader()
    stale, other = (name for name in cluster.role("controller") if name != leader)
    time.sleep(12)
    if not rig.is_control():
        cluster.cut([stale], [leader])
    if cluster.call(leader, "DELETE", f"/rules/{first['id']}?suppress_seconds=1")[0] != 200:
        rig.broken("the rule was not withdrawn")
    time.sleep(10)
    traffic.play("flood", [load_rig.record(HOST, samples=30)])
    rig.wait_for(lambda: HOST + "/32" in cluster.filters(), 5) or rig.broken("the second flood got no filter")
    drops.rates[HOST + "/32"] = 3_000_000
    time.sleep(6)
    answer = cluster.call(other, "GET", "/attacks/" + first["id"])[1]
rig.finish(answer["totals"]["peak"]["packets"] < 400_000,
           f"the first attack, 5 s at 300 kpps, has {answer['totals']} at the sound follower, and unheard is {answer['unheard']}")
