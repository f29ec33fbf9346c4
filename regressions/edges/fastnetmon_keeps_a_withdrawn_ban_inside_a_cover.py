"""An operator's withdrawn rule is never unbanned while its host lies inside a cover that never replaced it.

Input: a `fastnetmon` hook and a budget of 10, with floods that make covers. An operator blocks an address inside a cover that
has no flood, and withdraws that rule. With --control the address is outside every cover.

Right: the script is called with `ban` "and later with `unban`" (docs/hooks.md, H9).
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
    traffic, hosts = load_rig.Traffic(cluster, "198.18.9.1"), [f"198.18.0.{n}" for n in range(0, 32, 4)] + ["198.18.1.1"]
    time.sleep(6)
    traffic.play("first", [load_rig.record(host, samples=4) for host in hosts])
    need(lambda: banned() == set(hosts), 10, "the first bans")
    traffic.play("more", [load_rig.record(f"198.18.{n}.1", samples=4) for n in (16, 32, 64)])
    time.sleep(6)
    covers = [target for target in cluster.rules() if not target.endswith("/32")]
    if not covers or set(hosts) - banned():
        broken(f"covers: {covers}; banned: {banned()}")
    host = "198.18.200.1" if CONTROL else str(ipaddress.ip_network(covers[0])[1])
    rule = cluster.add(host)
    need(lambda: host in banned(), 10, "the operator's ban")
    cluster.withdraw(rule)
    is_unbanned = wait_for(lambda: host not in banned(), 15)
finish(is_unbanned, f"{host} is {'unbanned' if is_unbanned else 'still banned 15 s'} after its rule was withdrawn; covers: {covers}")
