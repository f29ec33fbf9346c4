"""An enforcer that restarts on a stale bundle takes every filter off its real edge, and the rule stays `installed`.

Input: three machines with bundles, and two operators with a copy of the folder each. B connects the nftables edge, and a
flood is blocked there. A, who has not pulled, copies the bundles that A's folder already has, and restarts the enforcer.

Right: files that are not based on the plan in force undo nothing, so the filter stays in nftables.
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
        # The enforcer notes its edge on disk within a second of reaching it. One that it has not noted, it never clears.
        time.sleep(3)

        if CONTROL:
            cluster.must("plan", "pull")
        cluster.copy_bundles()
        cluster.restart("enforcer-0")
        is_gone = until(lambda: not is_filtered(), 10)
        return not is_gone, f"the filter is {'gone from' if is_gone else 'in'} nftables in mid-flood"


judge(main)
