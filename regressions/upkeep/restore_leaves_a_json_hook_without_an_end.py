"""After the manual's whole restore, a JSON hook is never told that a newer rule has gone, and that rule's id is used again.

Input: a controller is backed up, and then a host gets a rule. Every data folder is lost, the cluster is restored by
docs/backup.md, and the host gets a rule again. With --control the backup is taken after the first rule, which is then withdrawn.

Right: a `sync` event that lists no rule comes between the two starts, and two rules never have one id.
"""

import json
import os
import shutil
import time

from edges_rig import CONTROL, Cluster, finish, need, own_network, wait_for

HOST = "198.18.2.2"


def told(cluster: Cluster, kind: str) -> list[str]:
    with open(cluster.dir + "/events") as lines:
        events = {event["id"]: event for event in (json.loads(line) for line in lines if line.strip())}
    return [event["rule"]["id"] for event in events.values() if event["event"] == kind]


def still_open(cluster: Cluster) -> set[str]:
    ids = set()
    with open(cluster.dir + "/events") as lines:
        for event in (json.loads(line) for line in lines if line.strip()):
            if event["event"] == "sync":
                ids = {it["id"] for it in event["open"]}
            else:
                (ids.discard if event["event"].endswith(".end") else ids.add)(event["rule"]["id"])
    return ids


def back_up(cluster: Cluster) -> None:
    time.sleep(2)
    cluster.stop("controller-0")
    shutil.copytree(cluster.dir + "/data/controller-0", cluster.root + "/backup")
    cluster.start("controller-0")
    cluster.wait_ready()


own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", edges=['{ kind = "simulated" }'],
                  hooks='[[hook]]\nname = "log"\ncommand = ["./notify"]\n')
with open(os.open(cluster.dir + "/notify", os.O_WRONLY | os.O_CREAT, 0o755), "w") as script:
    script.write('#!/bin/sh\necho "$(cat)" >> events\n')
open(cluster.dir + "/events", "w").close()
with cluster:
    if not CONTROL:
        back_up(cluster)
    first = cluster.add(HOST)
    need(lambda: told(cluster, "rule.start"), 10, "the first start")
    if CONTROL:
        back_up(cluster)
    for name in cluster.nodes:
        cluster.stop(name)
    shutil.rmtree(cluster.dir + "/data")
    shutil.copytree(cluster.root + "/backup", cluster.dir + "/data/controller-0")
    cluster.declare_restore()
    for name in cluster.nodes:
        cluster.start(name)
    cluster.wait_ready()
    if CONTROL:
        cluster.withdraw(first)
    wait_for(lambda: not still_open(cluster), 20, every=0.5)
    left = still_open(cluster)
    cluster.add(HOST)
    wait_for(lambda: len(told(cluster, "rule.start")) == 2, 10)
    starts = told(cluster, "rule.start")
finish(len(set(starts)) == 2 and not left, f"the hook was told of the starts {starts}, and between them took {left} to be in force")
