"""A collector that is out of reach during a restore keeps the abandoned plan for good, if the next plan gets its number.

Input: the cluster is backed up at plan 1, and bolt is added as plan 2. The collector is paused, standing for a site that
is cut off. Every other node is stopped, restored by docs/backup.md and started. cask is added, which is plan 2 again.
The collector restarts with its new bundle, and hears the controllers. One of cask's hosts gets three times its limit.

Right: the flood is blocked, and no complete window lacks it.
With --control the collector goes on before cask is added.
"""

import signal
import time

import load_rig
from ops_rig import CONTROL, Cluster, judge, say, until


def main():
    with Cluster() as cluster:
        cluster.back_up_folder()
        cluster.back_up("controller-0")
        cluster.must("customer", "set", "bolt", "198.19.0.0/24", "host_pps=200k")
        collector, others = cluster.processes.pop("collector-0"), [name for name in cluster.nodes if name != "collector-0"]
        collector.send_signal(signal.SIGSTOP)
        cluster.stop(*others)
        cluster.restore_folder()
        cluster.restore("controller-0")
        cluster.wipe("controller-1", "controller-2")
        cluster.declare_restore()
        cluster.processes["collector-0"] = collector
        cluster.start(*others)
        cluster.wait_ready(*cluster.role("controller"))
        if CONTROL:
            collector.send_signal(signal.SIGCONT)
            cluster.restart("collector-0")
            time.sleep(5)
        say(cluster.must("customer", "set", "cask", "198.19.7.0/24", "host_pps=200k").strip())
        collector.send_signal(signal.SIGCONT)
        cluster.restart("collector-0")
        cluster.wait_ready()
        traffic = load_rig.Traffic(cluster, "198.18.1.1")
        time.sleep(10)
        traffic.play("flood", [load_rig.record("198.19.7.7", samples=6)])
        is_blocked = bool(until(lambda: "198.19.7.7/32" in cluster.filters(), 15))
        time.sleep(8)
        epoch = int(time.time()) - 5
        window = cluster.get(f"/windows/{epoch}?by=customer")
        counted, sent = window["total"]["records"], traffic.router.packets[epoch]
        is_low = window["status"] == "complete" and counted < 0.9 * sent
        return is_blocked and not is_low, (f"the flood is blocked: {is_blocked}; a {window['status']} window has {counted} of {sent} records; "
                                           f"status exits {cluster.cli('status').returncode}")


judge(main)
