"""After a whole-cluster restore, an edge that has a rule for a customer from after the backup must follow the controllers.

Input: the folder and one controller's data are backed up as docs/backup.md says. Then a customer is added through the
API and gets an operator's rule, and another rule is added and withdrawn. Every node is stopped, the backup is put back,
the other controllers' folders are emptied, and every node is started. The edge is simulated, and keeps its data folder.
Twelve seconds later an operator adds a rule, and a flood at twice the limit begins on the old customer.
Right: the operator's rule reaches the edge, and the flood is filtered within 3 s. In the control the rule from after
the backup is for the old customer.
"""

import shutil
import time

from rules_rig import (
    CONTROL,
    CUSTOMERS,
    Cluster,
    Traffic,
    broken,
    finish,
    record,
    took,
    wait_for,
)

with Cluster() as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    cluster.stop("controller-0")
    shutil.copytree(cluster.data("controller-0"), cluster.root + "/backup")
    cluster.start("controller-0")
    cluster.wait_ready()
    cluster.must("/reload", {"customers": CUSTOMERS + "bolt,198.19.0.0/24,200k,1M,1M\n", "based_on": 1})
    time.sleep(8)
    cluster.block("198.18.2.22" if CONTROL else "198.19.0.22")
    cluster.withdraw(cluster.block("198.18.3.33"))
    time.sleep(3)

    cluster.stop(*cluster.nodes)
    for name in cluster.role("controller"):
        shutil.rmtree(cluster.data(name))
    shutil.copytree(cluster.root + "/backup", cluster.data("controller-0"))
    cluster.declare_restore()
    for name in cluster.nodes:
        cluster.start(name)
    if wait_for(lambda: all(cluster.is_ready(name) for name in cluster.nodes if name != "enforcer-0"), 40) is None:
        broken("the restored cluster did not start")
    time.sleep(12)

    cluster.block("198.18.4.44")
    traffic.play("flood", [record("198.18.5.55", samples=4)])
    blocked = wait_for(lambda: "198.18.5.55/32" in cluster.held(), 30)
    added = wait_for(lambda: "198.18.4.44/32" in cluster.held(), 3) is not None
    print("rules:", {target: rule["state"] for target, rule in cluster.rules().items()}, "filters:", list(cluster.held()))
    print("the enforcer's /healthz:", cluster.ask("enforcer-0", "/healthz"))
finish(blocked is not None and blocked <= 3 and added,
       f"the flood was filtered {took(blocked, 30)}; the operator's new rule is {'at' if added else 'not at'} the edge")
