"""After a whole restore, a controller from a later backup merges two customers' attacks that share an id.

Input: a backup, then acme gets a flood of 3 Mpps (an alert), then a second backup. The controllers are restored from the first
by docs/backup.md. bolt gets a flood of 500 kpps, whose alert has the same id. One controller then
loses its disk and gets the second backup ("An old copy of the folder is safe too").

Right (docs/after-an-attack.md): bolt's record keeps its peak of 500 kpps. With --control it gets the first backup.
"""

import shutil
import time

import load_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, say, until

NODE, CUSTOMERS = "controller-0", "customer,prefix,host_pps,alert_only\nacme,198.18.0.0/32,200k,yes\nbolt,198.19.0.0/24,200k,yes\n"


def main():
    with Cluster(CUSTOMERS) as cluster:
        traffic, controllers = load_rig.Traffic(cluster, "198.19.0.100"), cluster.role("controller")

        def back_up(name):
            cluster.back_up(NODE)
            return shutil.move(f"{cluster.root}/backup/{NODE}", f"{cluster.root}/{name}")

        def flood(host, samples):
            traffic.play("flood", [load_rig.record(host, samples=samples)])
            time.sleep(6)
            traffic.end("flood")
            time.sleep(12)

        def restore(backup, *names):
            cluster.stop(*names)
            cluster.wipe(*names)
            shutil.copytree(backup, cluster.data(NODE))
            if len(names) > 1:
                cluster.declare_restore()
            cluster.start(*names)
            cluster.wait_ready()

        def bolts():
            found = cluster.get("/attacks?customer=bolt")["attacks"]
            return [(it["id"], it["totals"]["peak"]["packets"], it["totals"]["flood_seconds"]) for it in found]

        first = back_up("monday")
        flood("198.18.0.0", 30)
        second = back_up("tuesday")
        restore(first, *controllers)
        flood("198.19.0.7", 5)
        if len(before := until(bolts, 5)) != 1 or before[0][1] > 600_000:
            raise NotJudged(f"bolt's attacks are {before}")
        restore(first if CONTROL else second, NODE)
        time.sleep(12)
        say(cluster.cli("attacks").stdout)
        after = bolts()
        return len(after) == 1 and after[0][1] < 600_000, f"bolt's (id, peak, seconds) went from {before} to {after}"


judge(main)
