"""An edge that has dropped nothing, because the flood ended as its filter went in, may still carry all of that flood.

Input: a flood on a host stops as soon as it is blocked. Twenty seconds later the only enforcer is dead for 12 s, in which
its edge would hide a pulse.
Right: the rule stays for 60 s after the enforcer's return.
With --control, the edge posts four seconds of drops first.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.7.7"
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
    traffic, drops = load_rig.Traffic(cluster, "198.18.9.1"), rig.Drops(cluster, "enforcer-0")
    time.sleep(6)
    traffic.play("flood", [load_rig.record(HOST, samples=8)])
    rig.wait_for(cluster.filters, 3) or rig.broken("the flood was not blocked")
    traffic.end("flood")
    if rig.is_control():
        drops.rates[HOST + "/32"] = 800_000
        time.sleep(4)
        drops.rates.clear()
    time.sleep(20)
    cluster.kill("enforcer-0")
    time.sleep(12)
    back = time.time()
    cluster.start("enforcer-0")
    has_ended = rig.wait_for(lambda: cluster.rule(HOST + "/32") is False, 80, 0.5)
    quiet = time.time() - back
    rig.finish(bool(has_ended) and quiet > 59, f"the rule stood for {quiet:.0f} s after the enforcer's return")
