"""Replacing two controllers' disks in turn, as the manual says, loses seconds of an attack's record that both of them held.

Input: a rule's edge posts 300,000 drops a second. A second router has fallen silent, so windows are partial. For a while in the middle
of the attack controller-0's disk (a tmpfs) is full. It gets room again, the attack ends, and two rounds of copying pass.
Then controller-1 and controller-2 get empty disks in turn, each after the last one's /healthz answers 200.

Right (docs/backup.md: ready only once it has "copied all of their ... attack records"; CHANGELOG: "attack records last through new,
slow, full and damaged disks"): the curve has every second that it had before.
With --control the disk is not filled. It makes its own mount namespace.
"""

import os
import subprocess
import threading
import time

import load_rig
from counts_rig import own_namespaces
from ops_rig import CONTROL, Cluster, NotJudged, judge, say, until

VICTIMS = [f"198.18.{n}.7" for n in range(1, 21)]


def main():
    own_namespaces("-m")
    cluster = Cluster()
    folder = cluster.data("controller-0")
    os.makedirs(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", folder], check=True)
    with cluster:
        traffic, other = load_rig.Traffic(cluster, "198.18.200.1"), load_rig.Traffic(cluster, "198.18.201.1", number=1)
        time.sleep(8)
        other.is_over, is_on = True, True
        traffic.play("flood", [load_rig.record(victim, samples=3) for victim in VICTIMS])
        if not until(lambda: len(cluster.filters()) == len(VICTIMS), 10):
            raise NotJudged("the floods were not blocked")
        traffic.end("flood")  # the routers do not export what they drop

        def post_drops():
            while True:
                drops = [{"target": victim + "/32", "packets": rate // 10, "bytes": rate * 10} for victim in VICTIMS if is_on]
                cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops})
                time.sleep(0.1)
        rate = 900_000
        threading.Thread(target=post_drops, daemon=True).start()
        time.sleep(4)
        rate = 300_000
        time.sleep(14)
        if not CONTROL:
            subprocess.run(f"cat /dev/zero > {folder}/filler", shell=True, stderr=subprocess.DEVNULL)
        time.sleep(70)
        subprocess.run(["rm", "-f", folder + "/filler"])
        time.sleep(15)
        is_on = False
        time.sleep(8)
        rules = [rule["id"] for rule in cluster.get("/rules")["rules"]]
        for rule in rules:
            cluster.api("/rules/" + rule, method="DELETE")
        time.sleep(int(os.environ.get("SETTLE", "190")))

        def curves():
            records = [cluster.get("/attacks/" + rule) for rule in rules]
            if any(record["unheard"] for record in records):
                raise NotJudged("a controller was not heard")
            return {(it["id"], point["epoch"]) for it in records for point in it["curve"] if point["dropped"] and point["dropped"]["packets"]}
        before = curves()
        say(cluster.log("controller-0").count("cannot use the record"), "writes failed; not ready:", cluster.unready())
        for name in ("controller-1", "controller-2"):
            cluster.stop(name)
            cluster.wipe(name)
            cluster.start(name)
            cluster.wait_ready()
        lost = before - curves()
        subprocess.run(["umount", "-l", folder])
        return not lost, f"{len(lost)} of the {len(before)} seconds with drops in {len(rules)} records are now null"


judge(main)
