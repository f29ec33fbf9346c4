"""A stale folder still writes bundles that clear an edge, though the leader answers, if the answer is a refusal.

Input: two operators with a folder each. A connects an nftables edge, adds a rule, and renews the folder's tokens by
docs/keys.md. B, who has not pulled, renews the tokens too, copies the bundles and restarts the enforcer.
It needs root and `nft`, in a network namespace of its own.

Right (docs/nodes.md): B's command is refused, since its folder is not based on the plan in force, and the filter stays.
With --control A does not renew.
"""

import subprocess
import time

from ops_rig import (
    CONTROL,
    Cluster,
    NotJudged,
    copy_folder,
    judge,
    machines,
    read,
    say,
    until,
    write,
)

VICTIM = "198.18.2.7"


def is_filtered():
    return VICTIM in subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True).stdout


def main():
    with Cluster(hosts=machines()) as cluster:
        second, toml = copy_folder(cluster.dir, cluster.root + "/second"), cluster.dir + "/floodwall.toml"
        write(toml, read(toml).replace('name = "enforcer-0"\n', 'name = "enforcer-0"\nedge.kind = "nftables"\n'))
        cluster.must("reload")
        if not CONTROL:
            cluster.must("token", "--renew")
        cluster.learn()
        cluster.copy_bundles()
        cluster.restart(*cluster.role("controller"), "enforcer-0")
        cluster.must("rules", "add", VICTIM)
        if not until(is_filtered, 10):
            raise NotJudged("the rule did not reach nftables")
        done = cluster.cli("token", "--renew", dir=second)
        say(done.returncode, done.stderr.strip())
        if not done.returncode:
            cluster.learn(second)
            cluster.copy_bundles(dir=second)
            cluster.restart(*cluster.role("controller"), "enforcer-0")
            time.sleep(5)
        states = [rule["state"] for rule in cluster.get("/rules")["rules"]]
        return is_filtered(), f"B's renewal exits {done.returncode}; nftables {'drops' if is_filtered() else 'passes'} {VICTIM}; rules: {states}"


judge(main)
