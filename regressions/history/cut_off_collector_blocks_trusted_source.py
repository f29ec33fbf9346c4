"""A collector that has missed a plan must not get a trusted source's traffic blocked.

Input: the collector is cut off from the controllers, and still reaches the replicas. A reload then makes 192.0.2.1 trusted.
Four seconds after that plan has taken effect, 192.0.2.1 begins a transfer of five times the limit to one address.
Right (D20, D24, G6, B25): no rule, since a node's failure may delay a block but never cause one.
With --control nothing is cut.
"""

import re
import time

import history_rig as rig
import load_rig

HOST = "198.18.0.7"
rig.private_network()
with rig.Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n") as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(3)
    if not rig.is_control():
        cluster.cut(["collector-0"], cluster.role("controller"))
    config, count = re.subn(r"(?m)^trusted = .*$", 'trusted = ["192.0.2.1/32"]', cluster.get("/plans/current")["config"])
    code, answer = cluster.call("controller-0", "POST", "/reload", {"config": config, "based_on": 1})
    if code != 200 or not count:
        rig.broken(f"the reload failed: {answer}")
    time.sleep(11)
    traffic.play("transfer", [load_rig.record(HOST, "tcp", samples=5)])
    rule = rig.wait_for(lambda: cluster.rule(HOST + "/32"), 6)
    filters = cluster.filters()
rig.finish(not rule, f"the edge has {({target: it['protocols'] for target, it in filters.items()})}")
