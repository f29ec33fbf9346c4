"""An operator with a named token writes bundles from a folder whose tokens are revoked, and a new enforcer takes those.

Input: three machines, and two operators with a folder each. B uses a named admin token, as docs/sign-in.md advises. The
folder's token leaks, so A renews it by docs/keys.md. B, who has not copied `secrets/` yet, adds an enforcer by
docs/nodes.md: `add`, copy the bundle, start the node, reload. If the reload asks for it, B copies `secrets/` and reloads.

Right (docs/keys.md: "Renewed tokens stay refused even if an older bundle brings them back"): `add` refuses, or the new enforcer
refuses the leaked token. With --control B uses the folder's own token.
"""

import shutil

from ops_rig import CONTROL, Cluster, copy_folder, judge, machines, say

NEW = "127.0.5.4"


def main():
    with Cluster(hosts=machines()) as cluster:
        second, leaked = copy_folder(cluster.dir, cluster.root + "/second"), cluster.token
        named = cluster.must("token", "add", "bo", "--role", "admin").strip()
        as_b = {"dir": second, "token": None if CONTROL else named}
        cluster.must("token", "--renew")
        cluster.copy_bundles()
        cluster.learn()
        cluster.restart(*cluster.role("controller"), "enforcer-0")

        added = cluster.cli("add", "enforcer", "--on", NEW, **as_b)
        say("add exits", added.returncode, added.stderr.strip())
        if added.returncode:
            return True, "the folder was refused"
        cluster.copy_bundles(NEW, dir=second)
        current = cluster.token
        cluster.learn(second)
        cluster.start("enforcer-1")
        if cluster.cli("reload", **as_b).returncode:
            shutil.copytree(cluster.dir + "/secrets", second + "/secrets", dirs_exist_ok=True)
            cluster.must("reload", **as_b)
        cluster.wait_ready("enforcer-1")
        drops = {"drops": [{"target": "198.18.0.7/32", "packets": 1, "bytes": 100}]}
        old, new = (cluster.ask("enforcer-1", "/api/v1/drops", drops, token=it)[0] for it in (leaked, current))
        return old == 401, f"posting drops to the new enforcer: {old} with the revoked token, and {new} with the one in force"


judge(main)
