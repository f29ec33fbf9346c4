"""A customer's attack record must not hold what the target's next owner got.

Input: a follower is paused. A host of acme's gets 400 kpps for about 10 s, and a rule. Its /24 is then given to bolt, and the follower goes on.
Five seconds later bolt's host gets 1.6 Mpps for 15 s, and an operator withdraws the rule. In the control no controller is paused.
Right: at every controller, acme's record peaks near 400 kpps, and bolt's near 1.6 Mpps.
"""

import signal
import time

from edges_rig import CONTROL, Cluster, broken, finish, need, own_network
from load_rig import Traffic, record

HOST = "198.18.9.9"
own_network()
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(6)
    follower = next(name for name in reversed(cluster.role("controller")) if name != cluster.leader())
    if not CONTROL:
        cluster.signal(follower, signal.SIGSTOP)
    traffic.play("flood", [record(HOST, samples=4)])
    need(cluster.rules, 6, "a rule")
    time.sleep(10)
    traffic.end("flood")
    if "in effect" not in (answer := cluster.run("customer", "set", "bolt", "198.18.9.0/24", "host_pps=200k")):
        broken("the change was refused: " + answer)
    cluster.signal(follower, signal.SIGCONT)
    time.sleep(5)
    traffic.play("flood", [record(HOST, samples=16)])
    time.sleep(15)
    traffic.end("flood")
    time.sleep(3)
    cluster.withdraw(cluster.rules()[HOST + "/32"])
    time.sleep(20)
    peaks = {}
    for name in cluster.role("controller"):
        for attack in cluster.ask(name, "/api/v1/attacks")[1]["attacks"]:
            peak = (attack["totals"]["peak"] or {"packets": 0})["packets"]
            print(name, attack["id"], attack["customer"], attack["totals"])
            peaks[attack["customer"]] = max(peaks.get(attack["customer"], 0), peak)
finish(300_000 < peaks.get("acme", 0) < 600_000 < peaks.get("bolt", 0), f"acme got 400 kpps and bolt 1.6 Mpps; their records peak at {peaks}")
