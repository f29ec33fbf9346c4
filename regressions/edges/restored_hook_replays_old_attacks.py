"""A hook that is taken out of the configuration, and later put back, must not ban hosts whose rules have ended.

Input: a FastNetMon hook works for one rule, and is removed by the manual's steps. Twenty rules then start and end. The hook is put back.
Right: it is called for none of those twenty, as a new hook would not be.
With --control it comes back under another name.
"""

import os
import time

import edges_rig
import rig
from edges_rig import CONTROL

HOOK = '[[hook]]\nname = "ban"\nformat = "fastnetmon"\ncommand = ["./notify"]\n'
edges_rig.own_network()
cluster = edges_rig.Cluster(rig.CUSTOMERS, hooks=HOOK)
with open(cluster.dir + "/notify", "w") as out:
    out.write('#!/bin/sh\necho "$1 $4" >> calls\n')
os.chmod(cluster.dir + "/notify", 0o755)


def apply(change):
    cluster.edit(change)
    cluster.run("reload")
    for name in cluster.role("controller"):
        cluster.stop(name)
        cluster.start(name)
        cluster.wait_ready()


with cluster:
    cluster.withdraw(cluster.add("198.18.1.1"))
    time.sleep(2)
    apply(lambda text: text.replace(HOOK, ""))
    for number in range(20):
        cluster.withdraw(cluster.add(f"198.18.0.{number + 1}"))
    time.sleep(3)
    apply(lambda text: text + (HOOK.replace('"ban"', '"ban2"') if CONTROL else HOOK))
    time.sleep(5)
    with open(cluster.dir + "/calls") as file:
        calls = file.read().splitlines()
if calls[:2] != ["198.18.1.1 ban", "198.18.1.1 unban"]:
    rig.broken(f"the hook did not work: {calls}")
bans = sum(call.endswith(" ban") for call in calls[2:])
rig.finish(bans == 0, f"the hook banned {bans} of 20 hosts whose rules had ended while it was not configured")
