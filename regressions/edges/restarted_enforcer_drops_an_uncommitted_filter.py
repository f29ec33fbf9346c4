"""A filter that waits for its commit must not leave the edge in mid-flood because its enforcer has restarted.

Input: one controller is down and another has lost its disk, so floods are filtered but nothing commits. A flood at five times the limit gets
its filter. The router does not export what is dropped, and the edge posts its drops. The enforcer is stopped with SIGTERM and started. Ten seconds later
the third controller returns. The two running controllers restart together with the enforcer. With `--kill` all three are killed.
Right: the filter stays throughout.
`--control` does not restart the enforcer.
"""

import signal
import sys
import time

import history_rig
import load_rig
from history_rig import broken, finish, is_control, wait_for

CUSTOMERS = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,100M,1G\n"
HOST, TARGET = "198.18.1.7", "198.18.1.7/32"

history_rig.private_network()
with history_rig.Cluster(CUSTOMERS) as cluster:
    traffic, edge, drops = load_rig.Traffic(cluster, "198.18.200.1"), load_rig.EdgeWatcher(cluster, every=0.005), history_rig.Drops(cluster, "enforcer-0")

    def is_filtered():
        return bool(edge.changes.get(TARGET, [(0, None)])[-1][1])

    def flood(_):
        drops.rates = {TARGET: 500_000} if is_filtered() else {}
        return [] if is_filtered() else [load_rig.record(HOST, samples=5)]

    time.sleep(7)
    cluster.kill("controller-1", "controller-2")
    cluster.change_disk("controller-1", "empty")
    cluster.start("controller-1")
    time.sleep(6)
    since = traffic.play("flood", flood)
    wait_for(is_filtered, 10) or broken("the flood was not blocked")
    time.sleep(15)
    cluster.rule(TARGET) and broken("the rule was committed")
    restarted = ["enforcer-0"] * (not is_control()) + ["controller-0", "controller-1"]
    for name in restarted:
        cluster.processes[name].send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    for name in restarted:
        cluster.processes[name].wait()
    for name in restarted:
        cluster.start(name)
    time.sleep(10)
    print(f"the third controller starts at {time.time() - since:.1f} s")
    cluster.start("controller-2")
    time.sleep(15)
    finish(all(held for _, held in edge.changes[TARGET]), edge.story(TARGET, since))
