"""After a whole restore, plan numbers are used again if the other nodes were restarted, though all of them kept their folders.

Input: backup at plan 1. A limit is changed (plan 2), and A downloads that customer file. The whole cluster stops, and the controllers
are restored by docs/backup.md. Every other node keeps its folder, and step 4 starts it. B adds the customer bolt, and blocks one
of its addresses. A edits the download, and posts it to /reload with its `based_on`.

Right (docs/backup.md): no plan number is used again. So A's file is refused, and bolt and its rule stay.
With --control the other nodes run on through the restore.
"""

import shutil
import time

from ops_rig import CONTROL, Cluster, judge, machines, say


def main():
    with Cluster(hosts=machines()) as cluster:
        controllers = cluster.role("controller")
        cluster.back_up_folder()
        cluster.back_up("controller-0")
        cluster.must("customer", "set", "acme", "198.18.0.0/16", "host_pps=300k")
        plan = cluster.get("/plans/current")

        stopped = controllers if CONTROL else list(cluster.nodes)
        cluster.stop(*stopped)
        shutil.rmtree(cluster.dir)
        cluster.restore_folder()
        cluster.wipe(*controllers)
        cluster.restore("controller-0")
        cluster.declare_restore()
        cluster.start(*stopped)
        cluster.wait_ready()
        time.sleep(12)
        say(cluster.must("plan", "diff").strip())

        cluster.must("customer", "set", "bolt", "198.19.0.0/16", "host_pps=200k")
        cluster.must("rules", "add", "198.19.0.7")
        say(f"the download is of plan {plan['version']}, and bolt came with plan {cluster.get('/plans')['version']}")
        code, answer = cluster.api("/reload", {"customers": plan["customers"].replace("2G", "5G"), "based_on": plan["version"]})
        say("A's post gives", code, answer.get("error", ""))
        time.sleep(2)
        code, rules = cluster.api("/lookup/198.19.0.7")[0], cluster.get("/rules")["rules"]
        return code == 200 and len(rules) == 1, f"looking bolt's address up gives {code}, and it has {len(rules)} of 1 rules"


judge(main)
