"""A whole restore of a cluster in which a FastNetMon script is all that blocks."""

import os
import shutil
import time
from collections.abc import Callable

from edges_rig import CONTROL, Cluster, finish, need, own_network, wait_for
from load_rig import Traffic

OLDER, NEWER = "198.18.1.1", "198.18.2.2"


def banned(cluster: Cluster) -> set[str]:
    with open(cluster.dir + "/calls") as calls:
        last = dict(line.split() for line in calls)
    return {host for host, call in last.items() if call == "ban"}


def ruled(cluster: Cluster) -> set[str]:
    return {target.removesuffix("/32") for target, rule in cluster.rules().items() if rule["state"] == "installed"}


def back_up(cluster: Cluster) -> None:
    time.sleep(2)
    cluster.stop("controller-0")
    shutil.copytree(cluster.dir + "/data/controller-0", cluster.root + "/backup")
    cluster.start("controller-0")
    cluster.wait_ready()


def check_restore(kept: list[str], is_right: Callable[[set[str], set[str]], bool]) -> None:
    """Loses every data folder but those of the `kept` nodes, restores one controller, and judges the bans against the rules."""
    own_network()
    cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", edges=['{ kind = "simulated", hides_drops = true }'],
                      hooks='[[hook]]\nname = "router"\nformat = "fastnetmon"\ncommand = ["./notify"]\n')
    with open(os.open(cluster.dir + "/notify", os.O_WRONLY | os.O_CREAT, 0o755), "w") as script:
        script.write('#!/bin/sh\necho "$1 $4" >> calls\n')
    open(cluster.dir + "/calls", "w").close()
    with cluster:
        Traffic(cluster, "198.18.200.1")
        older = cluster.add(OLDER)
        need(lambda: banned(cluster) == {OLDER}, 10, "the first ban")
        if not CONTROL:
            back_up(cluster)
        cluster.withdraw(older)
        cluster.add(NEWER)
        need(lambda: banned(cluster) == ruled(cluster) == {NEWER}, 15, "the unban and the second ban")
        if CONTROL:
            back_up(cluster)
        for name in cluster.nodes:
            cluster.stop(name)
        for name in os.listdir(cluster.dir + "/data"):
            if name not in kept:
                shutil.rmtree(f"{cluster.dir}/data/{name}")
        shutil.copytree(cluster.root + "/backup", cluster.dir + "/data/controller-0")
        cluster.declare_restore()
        open(cluster.dir + "/calls", "w").close()  # The manual's step of removing the script's bans.
        for name in cluster.nodes:
            cluster.start(name)
        cluster.wait_ready()
        need(lambda: ruled(cluster), 20, "the restored rule")
        wait_for(lambda: is_right(banned(cluster), ruled(cluster)), 30, every=0.5)
        bans, rules = banned(cluster), ruled(cluster)
        problems = cluster.api("/problems")["problems"]
    finish(is_right(bans, rules), f"installed rules: {sorted(rules)}; banned by the script: {sorted(bans)}; problems listed: {len(problems)}")
