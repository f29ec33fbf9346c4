"""Two operators who each add a collector get two machines with one name, and windows are `complete` with nothing in them.

Input: A and B each have an up-to-date copy of the folder, and each follows docs/nodes.md at the same time: `add collector
--on HOST`, copy the bundle, start the node, reload. Both are called collector-1. A's reload is taken and B's is refused, so
B's machine, which has no routers, is in no plan. A's collector gets 100 records a second, and is then killed for 8 s.

Right: nodes accept only members of the plan in force, and the seconds in which A's collector was down are partial.
With --control B does not start its node.
"""

import signal
import subprocess
import time

import load_rig
from ops_rig import CONTROL, Cluster, NotJudged, copy_folder, judge, machines, say


def main():
    with Cluster(hosts=machines()) as cluster:
        second = copy_folder(cluster.dir, cluster.root + "/second")
        cluster.must("add", "collector", "--on", "127.0.5.8@s0")
        cluster.must("add", "collector", "--on", "127.0.5.9@s1", dir=second)
        cluster.learn()
        cluster.copy_bundles("127.0.5.8")
        cluster.copy_bundles("127.0.5.9", dir=second)
        cluster.start("collector-1")
        if not CONTROL:
            line = [cluster.program, "run", cluster.root + "/machines/127.0.5.9", "collector-1"]
            cluster.processes["B's"] = subprocess.Popen(line, stderr=subprocess.DEVNULL)
        cluster.must("reload")
        if cluster.cli("reload", dir=second).returncode == 0:
            raise NotJudged("B's reload was taken")
        traffic = load_rig.Traffic(cluster, "198.18.1.1", collector=1)
        time.sleep(10)
        cluster.stop("collector-1", how=signal.SIGKILL)
        down = int(time.time())
        time.sleep(8)
        say("status exits", cluster.cli("status").returncode, "while the plan's collector-1 is dead")
        cluster.start("collector-1")
        time.sleep(8)
        windows = [(cluster.get(f"/windows/{epoch}"), traffic.router.packets[epoch]) for epoch in range(down + 1, down + 8)]
        low = [(it["total"]["records"], sent) for it, sent in windows if it["status"] == "complete" and it["total"]["records"] < sent / 2]
        return not low, f"{len(low)} of 7 windows are complete and low, as (records shown, sent): {low}"


judge(main)
