"""An alert must not end as quiet while nothing is known of its flood.

Input: an alert-only row has a flood of ten times its limit, which never stops. Once it has an alert, the only collector is
cut off from the replicas for 66 s. Its counts are resent afterwards, so complete windows show the flood in those seconds.
Right (D26, B25, R9): the alert stays, as a rule would. At least it does not end with the reason that the flood was over.
With --control nothing is cut.
"""

import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"
rig.private_network()
with rig.Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,100k,yes\n") as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(7)
    traffic.play("flood", [load_rig.record(HOST, samples=10)])
    alert = (rig.wait_for(lambda: cluster.get("/alerts")["alerts"], 5) or rig.broken("the flood got no alert"))[0]
    time.sleep(3)
    if not rig.is_control():
        cluster.cut(["collector-0"], cluster.role("aggregator"))
    epoch = int(time.time()) + 55
    time.sleep(66)
    cluster.heal()
    time.sleep(12)
    window = cluster.call("controller-0", "POST", f"/windows/{epoch}/counts", {"targets": [HOST]})[1]
    attacks = cluster.get("/attacks")["attacks"]
first = next(it for it in attacks if it["id"] == alert["id"])
rig.finish(not first["ended_at"], f"the alert's end: {first['ended_because']!r}; {len(attacks)} records of the one flood; "
           f"55 s into the cut the window is {window.get('status')} with {window.get('rows')}")
