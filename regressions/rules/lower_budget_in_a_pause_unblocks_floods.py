"""Floods that are blocked stay blocked through a pause, and through a lower budget that has room for their cover.

Input: eight neighbours have floods and rules. An operator pauses blocking, and then lowers the budget from 20 to 4 by a reload.
Right: no flood gets through (R14, R18, R23), whether the rules share covers or the reload is refused. The control has no pause.
"""

import subprocess
import time

from rules_rig import CONTROL, CUSTOMERS, Cluster, broken, finish
from stream_rig import UDP_A, Edge

with Cluster(CUSTOMERS.replace("200k,1M", "100k,10M"), settings={"budget": 20}) as cluster:
    edge = Edge(cluster)
    time.sleep(7)
    edge.play("floods", [f"198.18.0.{n}" for n in range(8, 16)], 8 * 300_000, UDP_A)
    time.sleep(4)
    if edge.passing("floods"):
        broken("no rules")
    if not CONTROL:
        cluster.cli("rules", "pause")
    cluster.configure(lambda text: text.replace("budget = 20", "budget = 4"))
    subprocess.run([cluster.binary, "reload", cluster.dir])
    time.sleep(15)
    passing, ends = edge.passing("floods") // 300_000, {it["ended_because"] for it in cluster.history()}
finish(not passing, f"{passing} of 8 floods get through; rules ended as {ends}")
