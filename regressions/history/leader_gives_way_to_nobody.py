"""A leader without witnesses gives way only if another is then elected. Otherwise it goes on answering reads.

Input: every controller's syncs take 1,000 ms (--ms=N for another time; with --one, only the cut-off follower's). The leader is cut off from
one follower and two of the three replicas, and an operator posts one block. With --heal the cut ends 8 s later, and the disks stay slow.
Right: from 20 to 60 s after the post, some controller answers GET /rules in most rounds. In the control the disks are fast.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import history_rig as rig
import load_rig

MS = next((int(it[5:]) for it in sys.argv if it.startswith("--ms=")), 1000)
rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n", slow_disks=True) as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(6)
    leader, names = cluster.leader(), cluster.role("controller")
    far = next(name for name in names if name != leader)
    if not rig.is_control():
        cluster.slow_syncs(MS, *([far] if "--one" in sys.argv else names))
    if cluster.call(leader, "POST", "/rules", {"target": "198.18.1.1/32"})[0] != 200 or cluster.leader() != leader:
        rig.broken("no commit under one leader before the cut")
    time.sleep(4)
    cluster.cut([leader], [far] + cluster.role("aggregator")[:2])
    time.sleep(5)
    zero, rounds = time.time(), {}
    cluster.call(leader, "POST", "/rules", {"target": "198.18.1.2/32"}, timeout=8)
    rig.sleep_until(zero + 8)
    if "--heal" in sys.argv:
        cluster.heal()
    rig.sleep_until(zero + 20)
    while time.time() < zero + 60:
        at = round(time.time() - zero)
        rounds[at] = list(ThreadPoolExecutor().map(lambda name: cluster.call(name, "GET", "/rules")[0], names))
        time.sleep(2)
    print(rounds, f"leader {leader}, then {cluster.leader()}; elections won:",
          [sum(cluster.metrics(name, "elections_won").values()) for name in names])
good = sum(200 in codes for codes in rounds.values())
rig.finish(good > len(rounds) / 2, f"some controller answered in {good} of {len(rounds)} rounds")
