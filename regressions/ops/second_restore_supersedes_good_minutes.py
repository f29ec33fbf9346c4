"""Restoring a newer backup after an older one marks every minute in between as superseded, for every customer.

Input: acme gets steady traffic. Monday's backup is taken, bolt is added, and Tuesday's is taken. Every controller's and
replica's disk is lost, the controllers are restored from Monday's, and a minute is saved as complete.
They are then restored from Tuesday's. No record is late and no node is cut off.

Right (INTERFACE.md: a saved minute "never changes (later data marks it superseded)"): acme's minute is still complete.
With --control the second restore is from Monday's backup again.
"""

import shutil
import time

import load_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, say


def main():
    with Cluster() as cluster:
        load_rig.Traffic(cluster, "198.18.1.1")
        controllers = cluster.role("controller")

        def back_up(day):
            cluster.back_up_folder()
            cluster.back_up("controller-0")
            return shutil.move(cluster.root + "/backup", f"{cluster.root}/{day}")

        def restore(backup):
            cluster.stop(*controllers)
            cluster.wipe(*controllers)
            shutil.copytree(backup + "/folder", cluster.dir, dirs_exist_ok=True)
            shutil.copytree(backup + "/controller-0", cluster.data("controller-0"))
            cluster.declare_restore()
            cluster.start(*controllers)
            cluster.wait_ready()
            time.sleep(10)

        def status():
            return cluster.get(f"/series/minutes?from={minute}&to={minute + 60}&customer=acme")["points"][0]["status"]

        monday = back_up("monday")
        cluster.must("customer", "set", "bolt", "198.19.0.0/24", "host_pps=200k")
        cluster.wait_saved(int(time.time() + 3) // 60 * 60)
        tuesday = back_up("tuesday")
        replicas = cluster.role("aggregator")
        cluster.stop(*replicas)
        cluster.wipe(*replicas)
        cluster.start(*replicas)
        restore(monday)
        minute = int(time.time()) // 60 * 60 + 60
        say(cluster.wait_saved(minute))
        if status() != "complete":
            raise NotJudged("the minute was not complete before the second restore")
        restore(monday if CONTROL else tuesday)
        say(cluster.wait_saved(minute))
        return status() == "complete", f"acme's minute is {status()}"


judge(main)
