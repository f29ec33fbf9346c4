"""A /24's record must leave out a flood on one of its hosts, which has a record of its own.

Input: a carpet of 600 kpps on a /24 gets a UDP rule, and goes on. One follower is cut off from the other two controllers, and from
nothing else, for 12 s. Meanwhile one host in the /24 gets 8 s of TCP at 5 Mpps, and a rule of its own.
Right (docs/after-an-attack.md: "A record leaves out ... narrower targets that have records of their own"; B25): the /24's peak is 600 kpps.
With --control nothing is cut. With --leaderless all three controllers are cut from each other.
"""

import sys
import time

import history_rig as rig
import load_rig

NET, HOST = "198.18.0.0/24", "198.18.0.7"
rig.private_network()
with rig.Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,100k,300k\n") as cluster:
    traffic, controllers = load_rig.Traffic(cluster, "198.18.9.1"), cluster.role("controller")
    time.sleep(8)
    traffic.play("carpet", lambda tick: [load_rig.record(f"198.18.0.{10 + (6 * tick + n) % 240}") for n in range(6)])
    wide = rig.wait_for(lambda: cluster.rule(NET), 8) or rig.broken("the carpet got no rule")
    time.sleep(5)
    follower = next(name for name in controllers if name != cluster.leader())
    if not rig.is_control():
        cluster.cut(controllers if "--leaderless" in sys.argv else [follower], controllers)
    time.sleep(1)
    traffic.play("host", [load_rig.record(HOST, "tcp", samples=50)])
    time.sleep(8)
    traffic.end("host")
    time.sleep(3)
    cluster.heal()
    time.sleep(20)
    narrow = cluster.rule(HOST + "/32") or rig.broken("the host got no rule")
    records = [cluster.get("/attacks/" + it["id"]) for it in (wide, narrow)]
print([(point["seen"] or {}).get("packets") for point in records[0]["curve"]])
rig.finish(records[0]["totals"]["peak"]["packets"] < 900_000, "; ".join(f"{it['target']}: {it['totals']}" for it in records))
