"""An enforcer that restarts within a second must not pass that second off as whole.

Input: a host has a rule. In its 20th quiet second the edge posts a pulse of 800,000 drops (8 times the limit), which is not in
the export, and gets 200. The enforcer is then stopped with SIGTERM and started again at once, within the same second.
Right: the rule stays for 60 s after the pulse.
With --control, the enforcer is restarted three seconds later.
"""

import signal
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
    drops.rates[HOST + "/32"] = 800_000
    time.sleep(4)
    drops.rates.clear()
    pulse = int(time.time()) + 20.25
    rig.sleep_until(pulse)
    body = {"drops": [{"target": HOST + "/32", "packets": 800_000, "bytes": 80_000_000}]}
    cluster.call("enforcer-0", "POST", "/drops", body)[0] == 200 or rig.broken("the drops were refused")
    time.sleep(3 * rig.is_control())
    cluster.signal("enforcer-0", signal.SIGTERM)
    cluster.processes["enforcer-0"].wait()
    cluster.start("enforcer-0")
    rig.wait_for(lambda: cluster.rule(HOST + "/32") is False, 70, 0.5)
    quiet = time.time() - pulse
    rig.finish(quiet > 59, f"the rule ended {quiet:.0f} s after the pulse")
