"""When a banned cover comes to spare an address, a `fastnetmon-cidr` script is left with no ban for its flooded hosts.

Input: a `fastnetmon-cidr` hook and a budget of 10, with floods that make covers. An address inside one, which has no flood,
is put on the never-block list. The floods go on. With --control that address is outside every cover.

Right: "a host stays banned while the cover that replaced its rule has no ban of its own" (docs/hooks.md).
"""

from edges_rig import *

own_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,unlimited\n", ['{ kind = "simulated", hides_drops = true }'],
                  settings={"budget": 10}, hooks='[[hook]]\nname = "ban"\nformat = "fastnetmon-cidr"\ncommand = ["./notify"]\n')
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
    if not covers or set(covers) - banned():
        broken(f"covers: {covers}; banned: {banned()}")
    cluster.set("never_block", json.dumps([("198.18.200.1" if CONTROL else str(ipaddress.ip_network(covers[0])[1])) + "/32"]))
    cluster.run("reload")
    time.sleep(12)
    lost = [host for host in hosts if not any(ipaddress.ip_address(host) in ipaddress.ip_network(net) for net in banned())]
    alerts = cluster.api("/alerts")["alerts"]
finish(not lost, f"12 s later the flooded hosts {lost} have no ban, with {len(alerts)} alerts")
