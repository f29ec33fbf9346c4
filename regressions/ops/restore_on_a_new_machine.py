"""Every step of the manual's restore, with a machine that is gone, a retired node and an nftables edge.

Input: the cluster is backed up. A customer and a rule are added, and a collector is retired. The cluster's folder and one machine
are lost. It needs root and `nft`. With --control the backup is one that 0.5.0 made, before an upgrade.
Right (docs/backup.md): no step fails, the backup's filter never leaves the kernel, the newer one does, and `status` ends with no problem.
"""

import os
import shutil
import subprocess
import sys
import threading
import time

from ops_rig import (
    CONTROL,
    HOSTS,
    Cluster,
    NotJudged,
    judge,
    machines,
    read,
    say,
    until,
    write,
)

OLDER, NEWER, NEW = "198.18.0.9", "198.18.0.11", "127.0.5.9"


def is_dropped(host):
    return host in subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout


def restore(cluster):
    gone = cluster.on(HOSTS[1])
    cluster.stop("collector-1", *gone, *cluster.role("controller"))
    shutil.rmtree(cluster.dir)
    shutil.copytree(cluster.root + "/backup/folder", cluster.dir)
    for command in (["replace", HOSTS[1], NEW], ["retire", "collector-1"], ["restore", "--from", "controller-0"]):
        say(cluster.must(*command))
    cluster.learn()
    cluster.restore("controller-0")
    cluster.copy_bundles(HOSTS[0], HOSTS[2], NEW)
    cluster.stop_all()
    cluster.start(*cluster.nodes)
    cluster.wait_ready()
    say(cluster.cli("status").stdout, cluster.must("plan", "diff"), cluster.must("reload", "--force"), cluster.must("plan"), cluster.must("audit"))


def main():
    cluster = Cluster(hosts=[*machines(), ("127.0.5.4", "collectors = 1")], program=CONTROL and shutil.which("floodwall-0.5.0"))
    for toml in [cluster.dir + "/floodwall.toml", *{cluster.home(name) + "/floodwall.toml" for name in cluster.nodes}]:
        write(toml, read(toml).replace('role = "enforcer"\n', 'role = "enforcer"\nedge.kind = "nftables"\n'))
    with cluster:
        cluster.must("rules", "add", OLDER)
        cluster.must("token", "add", "ana", "--role", "admin")
        cluster.back_up_folder()
        cluster.back_up("controller-0")
        cluster.stop_all()
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        for command in (["customer", "set", "bolt", "198.19.0.0/24"], ["rules", "add", NEWER], ["retire", "collector-1"], ["reload"]):
            cluster.must(*command)
        if not until(lambda: is_dropped(OLDER) and is_dropped(NEWER), 20):
            raise NotJudged("the rules did not reach the edge")
        lapse = threading.Thread(target=until, args=(lambda: not is_dropped(OLDER), 600, 0.02), daemon=True)
        lapse.start()
        restore(cluster)
        is_well = until(lambda: cluster.cli("status").returncode == 0 and not is_dropped(NEWER), 60, 1)
        time.sleep(1)
        return is_well and lapse.is_alive(), f"the backup's filter stayed: {lapse.is_alive()}; {cluster.get('/problems')['problems']}"


judge(main)
