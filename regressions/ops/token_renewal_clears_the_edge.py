"""Renewing the tokens from a stale folder takes every filter off a real edge, and the rule stays `installed`.

Input: three machines with bundles, and two operators with a copy of the folder each. B connects the nftables edge as
docs/edges.md says (edit, reload, copy the bundles, restart), and a flood is blocked there. A, who has not pulled, renews the
folder's tokens as docs/keys.md says: `token --renew`, copy the bundles, restart the controllers and enforcers in turn.

Right: files that are not based on the plan in force undo nothing. The filter stays in nftables, or `token --renew` refuses.
With --control A pulls first. It needs root and `nft`, and runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import time

if "OWN_NETWORK" not in os.environ:
    os.environ["OWN_NETWORK"] = "1"
    if subprocess.run(["unshare", "-n", "nft", "list", "ruleset"]).returncode:
        print("NOT JUDGED: this needs root, unshare and nft")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv])

import load_rig
from ops_rig import (
    CONTROL,
    Cluster,
    NotJudged,
    copy_folder,
    judge,
    machines,
    read,
    say,
    until,
    write,
)

VICTIM = "198.18.2.7"


def is_filtered():
    return VICTIM in subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout


def main():
    with Cluster(hosts=machines()) as cluster:
        second = copy_folder(cluster.dir, cluster.root + "/second")
        text = read(second + "/floodwall.toml").replace('edge.kind = "simulated"\n', "")
        write(second + "/floodwall.toml", text.replace('role = "enforcer"', 'role = "enforcer"\nedge.kind = "nftables"'))
        cluster.must("reload", dir=second)
        cluster.copy_bundles(dir=second)
        cluster.restart("enforcer-0")
        load_rig.Traffic(cluster, "198.18.1.1").play("flood", [load_rig.record(VICTIM, samples=5)])
        if not until(is_filtered, 15):
            raise NotJudged("the flood was not blocked in nftables")

        if CONTROL:
            cluster.must("plan", "pull")
        renewal = cluster.cli("token", "--renew")
        say("token --renew exits", renewal.returncode, "and says:", " ".join(renewal.stderr.split()))
        if renewal.returncode:
            return True, "the stale folder was refused"
        cluster.copy_bundles()
        cluster.learn()
        cluster.restart(*cluster.role("controller"), "enforcer-0")
        is_gone = until(lambda: not is_filtered(), 10)
        time.sleep(5)
        states = [rule["state"] for rule in cluster.get("/rules")["rules"]]
        status = cluster.cli("status")
        say("status:", status.stdout.split("\n\n", 1)[-1])
        edge = 'edge.kind = "nftables"' in cluster.must("plan", "show", "--config")
        return not is_gone, (f"the filter is {'in' if is_filtered() else 'gone from'} nftables in mid-flood; the rule is {states}, "
                             f"`status` exits {status.returncode}, and the plan in force has {'an' if edge else 'no'} nftables edge")


judge(main)
