"""A pulse that a collector reports after a cut restarts the count of quiet seconds, also if it reached its routers one after another.

Input: eight hosts get rules through the first collector. The second, with four routers, is cut off from 15 to 40 s after that flood. In the cut a
pulse reaches one more of its routers each second, at half the limit each, and then lasts 2 s at twice the limit. Its windows become complete.
Right: every rule stays for 60 s after the pulse. In the control there is no cut.
"""

import time

import history_rig as rig
from load_rig import Traffic, record

HOSTS = [f"198.18.{n}.2" for n in range(8)]
rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", 2) as cluster:
    first, others = Traffic(cluster, "198.18.200.1"), [Traffic(cluster, "198.18.200.1", n, 1) for n in range(1, 5)]
    time.sleep(8)
    zero = int(first.play("flood", [record(host, "udp", 8) for host in HOSTS])) + 5
    rig.sleep_until(zero)
    first.end("flood")
    if len(cluster.filters()) != 8:
        rig.broken("not the expected rules")
    rig.sleep_until(zero + 15)
    if not rig.is_control():
        cluster.cut(["collector-1"], list(cluster.nodes))
    for n, router in enumerate(others):
        rig.sleep_until(zero + 20 + n)
        router.play("pulse", [record(host) for host in HOSTS])
    rig.sleep_until(zero + 25)
    for router in others:
        router.end("pulse")
    rig.sleep_until(zero + 40)
    cluster.heal()
    rig.sleep_until(zero + 54)
    window = cluster.get(f"/windows/{zero + 24}?by=host&limit=1")
    print("a window of the pulse is", window["status"], window["rows"])
    rig.sleep_until(zero + 78)
    ended = {it["target"]: round(it["ended_at"] / 1000 - zero - 25) for it in cluster.get("/rules/history")["rules"]}
rig.finish(not ended, f"{len(ended)} of 8 rules ended early, so many seconds after the pulse: {ended}")
