"""When an operator takes a cover over, a FastNetMon script is told to unban every flooded host inside it.

Input: a `fastnetmon` hook and a budget of 10. Nine hosts get floods and are banned. A tenth flood makes covers. An operator
then adds a rule on each cover's target, to keep it in force. The floods go on. With --control no operator does.

Right: "a host stays banned while the cover that replaced its rule has no ban of its own" (docs/hooks.md), and an operator's
rule takes over an automatic one without letting its flood through. The nine stay banned.
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,unlimited\n", ['{ kind = "simulated", hides_drops = true }'],
                  settings={"budget": 10}, hooks='[[hook]]\nname = "ban"\nformat = "fastnetmon"\ncommand = ["./notify"]\n')
with open(cluster.dir + "/notify", "w") as out:
    out.write('#!/bin/sh\necho "$1 $4" >> calls\n')
os.chmod(cluster.dir + "/notify", 0o755)
open(cluster.dir + "/calls", "w").close()


def banned():
    with open(cluster.dir + "/calls") as calls:
        return {host for host, action in dict(map(str.split, calls)).items() if action == "ban"}


with cluster:
    traffic, hosts = load_rig.Traffic(cluster, "198.18.9.1"), [f"198.18.0.{n}" for n in range(8)] + ["198.18.1.1"]
    time.sleep(6)
    traffic.play("first", [load_rig.record(host, samples=4) for host in hosts])
    need(lambda: banned() == set(hosts), 10, "the first bans")
    traffic.play("more", [load_rig.record(f"198.18.{n}.1", samples=4) for n in (16, 32, 64)])
    time.sleep(6)
    covers = [target for target in cluster.rules() if not target.endswith("/32")]
    if not covers or set(hosts) - banned():
        broken(f"covers: {covers}; banned: {banned()}")
    for cover in () if CONTROL else covers:
        cluster.add(cover, protocols=["udp"])
    time.sleep(10)
    lost, alerts = set(hosts) - banned(), cluster.api("/alerts")["alerts"]
finish(not lost, f"10 s later {len(lost)} of 9 flooded hosts are unbanned under {covers}, with {len(alerts)} alerts")
