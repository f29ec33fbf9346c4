"""After a whole restore, the record of a rule that the restore removed still says `installed`, for about 150 s.

Input: a controller is backed up, a rule is added, and the cluster is restored from that backup by docs/backup.md, with the
other controllers' data folders left as they are. With --control the rule is withdrawn before the restore.

Right: once no rule is listed and the edge has no filter, the attack's record is `ended`, and says why.
"""

import shutil
import time

from edges_rig import CONTROL, Cluster, finish, need, own_network, sh, wait_for
from load_rig import Traffic
from restore_rig import back_up

own_network()
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", edges=['{ kind = "nftables" }'])


def states():
    return [attack["state"] for attack in cluster.api("/attacks")["attacks"]]


with cluster:
    Traffic(cluster, "198.18.200.1")
    back_up(cluster)
    rule = cluster.add("198.18.2.2")
    need(lambda: states() == ["installed"], 30, "the record")
    time.sleep(20)  # Records reach the disk every few seconds.
    if CONTROL:
        cluster.withdraw(rule)
        need(lambda: states() == ["ended"], 30, "the end")
        time.sleep(20)
    for name in cluster.nodes:
        cluster.stop(name)
    shutil.rmtree(cluster.dir + "/data/controller-0")
    shutil.copytree(cluster.root + "/backup", cluster.dir + "/data/controller-0")
    assert "Began lineage" in cluster.run("restore", "--from", "controller-0")
    cluster.token = cluster.run("token").strip()
    for name in cluster.nodes:
        cluster.start(name)
    cluster.wait_ready()
    need(lambda: not cluster.rules() and "198.18.2.2" not in sh("nft", "list", "ruleset"), 30, "the rule's removal")
    wait_for(lambda: states() == ["ended"], 45, every=1)
    found, why = states(), cluster.api("/attacks")["attacks"][0]["ended_because"]
finish(found == ["ended"] and bool(why), f"no rule is in force, and the records say {found}: {why}")
