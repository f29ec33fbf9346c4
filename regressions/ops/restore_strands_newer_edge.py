"""After the manual's restore, an edge that was added since the backup drops a newer rule's traffic for good.

Input: three machines are backed up. Then an enforcer with an nftables edge is added on a fourth, as docs/nodes.md
says, and an operator adds a rule. The backup is restored by the five steps of docs/backup.md, and every node is started.
It needs root and `nft`, in a network namespace of its own.

Right: the edge removes the newer rule's filter within 10 s (30 s are allowed), or `status` names that enforcer.
With --control the backup is taken after the enforcer is added.
"""

import subprocess
import time

from ops_rig import (
    CONTROL,
    Cluster,
    NotJudged,
    judge,
    machines,
    read,
    say,
    until,
    write,
)


def is_dropped():
    return "to_198.18.0.11/32" in subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout


def main():
    with Cluster(hosts=machines()) as cluster:
        def back_up():
            cluster.back_up_folder()
            cluster.back_up("controller-0", "aggregator-0-0")

        if not CONTROL:
            back_up()
        cluster.must("add", "enforcer", "--on", "127.0.5.4@s4")
        for toml in (cluster.dir + "/floodwall.toml", cluster.dir + "/hosts/127.0.5.4/floodwall.toml"):
            write(toml, read(toml).replace('name = "enforcer-1"\n', 'name = "enforcer-1"\nedge.kind = "nftables"\n'))
        cluster.learn()
        cluster.copy_bundles()
        cluster.start("enforcer-1")
        cluster.must("reload")
        cluster.wait_ready()
        if CONTROL:
            back_up()
        cluster.must("rules", "add", "198.18.0.11")
        if not until(is_dropped, 10):
            raise NotJudged("the rule did not reach the new edge")
        time.sleep(2)
        nodes = dict(cluster.nodes)
        cluster.stop_all()
        cluster.restore_folder()
        cluster.declare_restore()
        restored, cluster.nodes = list(cluster.nodes), nodes
        cluster.restore("controller-0", "aggregator-0-0")
        cluster.wipe("controller-1", "controller-2")
        cluster.start(*nodes)
        cluster.wait_ready(*restored)
        say(cluster.cli("plan", "diff").stdout)
        is_clear = until(lambda: not is_dropped(), 30)
        status = cluster.cli("status")
        say(status.stdout, status.stderr, cluster.log("enforcer-1").splitlines()[-2:])
        is_named = "enforcer-1" in status.stdout + status.stderr
        return is_clear or is_named, (
            f"the filter is {'gone' if is_clear else 'still at the edge after 30 s'}, {len(cluster.get('/rules')['rules'])} rules are listed, "
            f"and status exits {status.returncode} and {'names' if is_named else 'does not name'} the enforcer")


judge(main)
