"""A restore with the new program, of a cluster whose data folders an earlier release wrote: step 4 moves its attacks.redb to attacks-newer.redb.

That is the case when the controllers are lost or go wrong during an upgrade. With --control the cluster has run the new program first.
Right: the controllers become ready, and list the attack that came after the backup.
"""
import os
import shutil
import sys
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, until


def main():
    with Cluster(program=shutil.which("floodwall-0.6.0")) as c:
        traffic = Traffic(c, "198.18.9.1")
        c.back_up("controller-0")
        time.sleep(6)
        traffic.play("flood", [record("198.18.0.2")] * 6)
        until(c.filters, 10)
        time.sleep(3)
        traffic.end("flood")
        c.must("rules", "withdraw", "198.18.0.2")
        time.sleep(12)
        c.stop_all()
        c.program = os.path.abspath(sys.argv[1])
        if CONTROL:
            c.start(*c.nodes)
            c.wait_ready()
            c.stop_all()
        shutil.move(c.data("controller-0") + "/attacks.redb", c.root + "/newer")
        c.wipe("controller-1", "controller-2")
        c.restore("controller-0")
        shutil.move(c.root + "/newer", c.data("controller-0") + "/attacks-newer.redb")
        c.declare_restore("--from", "controller-0")
        c.start(*c.nodes)
        until(lambda: not c.unready(), 40)
        code, answer = c.api("/attacks")
        listed = [it["target"] for it in answer["attacks"]] if code == 200 else (code, answer)
        return not c.unready() and listed == ["198.18.0.2/32"], f"not ready: {c.unready()}; attacks: {listed}"


judge(main)
