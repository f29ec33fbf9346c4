"""A FastNetMon script must not be told to unban a host whose flood goes on, with nothing in its place.

Input: a budget of 20, a hook with `format = "fastnetmon"` as all that blocks (docs/hooks.md). Eighteen neighbouring hosts get lasting
floods at twice their limit and are banned. Then six more do, so the budget makes covers.
Right: 10 s later the first eighteen are still banned, and each of the others is banned or has an alert.
With --control the budget is 40.
"""

import os
import time

import edges_rig
import load_rig
import rig
from edges_rig import CONTROL

edges_rig.own_network()
cluster = edges_rig.Cluster(rig.CUSTOMERS.replace("host_bps", "host_bps,subnet_pps").replace("2G", "2G,unlimited"),
                            ['{ kind = "simulated", hides_drops = true }'], settings={"budget": 40 if CONTROL else 20},
                            hooks='[[hook]]\nname = "ban"\nformat = "fastnetmon"\ncommand = ["./notify"]\n')
with open(cluster.dir + "/notify", "w") as out:
    out.write('#!/bin/sh\necho "$1 $4" >> calls\n')
os.chmod(cluster.dir + "/notify", 0o755)


def banned():
    with open(cluster.dir + "/calls") as calls:
        return {host for host, action in dict(map(str.split, calls)).items() if action == "ban"}


with cluster:
    traffic, hosts = load_rig.Traffic(cluster, "198.18.9.1"), [f"198.18.0.{n}" for n in range(1, 25)]
    time.sleep(6)
    traffic.play("first", [load_rig.record(host, samples=4) for host in hosts[:18]])
    time.sleep(4)
    if banned() != set(hosts[:18]):
        rig.broken(f"the first floods were not banned: {banned()}")
    traffic.play("more", [load_rig.record(host, samples=4) for host in hosts[18:]])
    time.sleep(10)
    now, alerts, problems = banned(), cluster.api("/alerts")["alerts"], cluster.api("/problems")["problems"]
    states = {rule["state"] for rule in cluster.rules().values()}
lost = set(hosts[:18]) - now
rig.finish(not lost and len(now) + len(alerts) >= 24, f"{len(lost)} of 18 banned hosts were unbanned in mid-flood, and {24 - len(now)} of 24 floods have no ban; "
           f"rules are {states}, with {len(alerts)} alerts and {len(problems)} problems")
