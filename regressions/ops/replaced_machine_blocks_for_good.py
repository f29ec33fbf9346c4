"""A machine that was replaced as dead boots again, and puts the filters of ended rules back on its edge for good.

Input: three machines, one with an nftables enforcer, and one rule. That machine dies, which empties its nftables. The operator
replaces it as docs/nodes.md says, and later withdraws the rule. Then the old machine boots, and its units start its nodes.
The new machine's edge is simulated here, since both would share one nftables.

Right (P3): an edge in reach of the leader loses its stray filter within 10 s, as a retired enforcer's does. At the least
`status` names it. With --control the enforcer is retired in place of its machine being replaced.
It needs root and `nft`, and runs in a network namespace of its own.
"""

import os
import signal
import subprocess
import sys
import time

if "OWN_NETWORK" not in os.environ:
    os.environ["OWN_NETWORK"] = "1"
    if subprocess.run(["unshare", "-n", "nft", "list", "ruleset"]).returncode:
        print("NOT JUDGED: this needs root, unshare and nft")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv])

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

VICTIM, NFTABLES = "198.18.2.7", 'edge.kind = "nftables"\n'


def is_filtered():
    return VICTIM in subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout


def main():
    with Cluster(hosts=machines(enforcers=(0, 1, 1))) as cluster:
        toml, old_home = cluster.dir + "/floodwall.toml", cluster.home("enforcer-1")
        write(toml, read(toml).replace('name = "enforcer-1"\n', 'name = "enforcer-1"\n' + NFTABLES))
        cluster.must("reload")
        cluster.copy_bundles()
        cluster.restart("enforcer-1")
        cluster.must("rules", "add", VICTIM)
        if not until(is_filtered, 10):
            raise NotJudged("the rule did not reach nftables")
        time.sleep(2)

        gone = ["enforcer-1"] if CONTROL else cluster.on(HOSTS[2])
        cluster.stop(*gone, how=signal.SIGKILL)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        if CONTROL:
            cluster.must("retire", "enforcer-1")
            cluster.must("reload")
        else:
            cluster.must("replace", HOSTS[2], "127.0.5.4")
            write(toml, read(toml).replace(NFTABLES, ""))
            cluster.must("reload")
            cluster.learn()
            cluster.copy_bundles(*HOSTS[:2], "127.0.5.4")
            cluster.start(*gone)
            cluster.wait_ready()
        cluster.must("rules", "withdraw", VICTIM)
        if not until(lambda: not cluster.get("/rules")["rules"], 10) or is_filtered():
            raise NotJudged("the rule did not end")

        for name in gone:
            cluster.processes["old " + name] = subprocess.Popen([cluster.program, "run", old_home, name], stderr=subprocess.DEVNULL)
        time.sleep(25)
        status = cluster.cli("status")
        say("status exits", status.returncode)
        return not is_filtered() or status.returncode == 4, (
            f"25 s after the boot nftables {'drops' if is_filtered() else 'passes'} {VICTIM}, with no rule; `status` exits {status.returncode}")


judge(main)
