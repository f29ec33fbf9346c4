"""Commits go on while two controllers reach each other and every replica.

Input: the leader is cut off from one follower and from two of the three replicas for 35 s. All other links work. An operator posts a block
every second or so, at each controller in turn.
Right: from 15 s into the cut, some are acknowledged. In the control the leader is cut off from the follower and one replica.
"""

import itertools
import time

import history_rig as rig
import load_rig

rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(6)
    leader, names = cluster.leader(), cluster.role("controller")
    follower = next(name for name in names if name != leader)
    cluster.cut([leader], [follower] + cluster.role("aggregator")[:1 if rig.is_control() else 2])
    began, codes = time.time(), []
    time.sleep(15)
    traffic.play("flood", [load_rig.record("198.18.7.7", samples=5)])
    for n in itertools.takewhile(lambda _: time.time() < began + 35, itertools.count()):
        codes.append(cluster.call(names[n % 3], "POST", "/rules", {"target": f"198.18.1.{n}/32"})[0])
        time.sleep(1)
    story = f"answers {codes}; leader {leader}, then {cluster.leader()}; a flood is filtered: {'198.18.7.7/32' in cluster.filters()}, listed: {bool(cluster.rule('198.18.7.7/32'))}"
rig.finish(200 in codes, story)
