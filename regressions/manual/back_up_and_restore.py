"""An operator follows docs/backup.md under floods that have automatic matches and operators' matches.

One node of each role loses its disk. Then the controllers lose theirs with the cluster's folder. Then the aggregators do too,
while the folder has a newer plan than the backup.

Right: every step works, all that a backup or a surviving disk held is kept, nothing that was revoked or is newer than the
backup stays in force, and both edges keep the backup's filters throughout.
"""

import shutil
import signal

from manual_rig import Cluster
from ops_rig import judge

LATER = {"dst": "198.18.0.20"}


def main():
    with Cluster() as cluster:
        cluster.fill()
        controllers, backup = cluster.role("controller"), cluster.take_backup()
        for name in ("controller-1", "aggregator-0-1", "collector-0", "enforcer-0", "enforcer-1"):
            cluster.step("restoring " + name)
            cluster.stop(name, how=signal.SIGKILL)
            cluster.wipe(name)
            cluster.restart(name)
            cluster.check_kept(backup)

        cluster.step("restoring the controllers and the folder")
        cluster.add_rules({LATER["dst"]: [(LATER, True)]})
        cluster.add_token("later")
        cluster.add_customer("hale", "198.19.6.0/24")
        last, tokens = cluster.snapshot(), cluster.tokens | {"folder's": cluster.token}
        cluster.stop(*controllers, how=signal.SIGKILL)
        cluster.wipe(*controllers)
        shutil.rmtree(cluster.dir)
        shutil.copytree(cluster.root + "/backup/folder", cluster.dir)
        cluster.network.forget(str(LATER))
        cluster.restore_backup("controller-0")
        cluster.follow("plan", "diff")
        cluster.follow("plan", "pull")
        cluster.check_kept(backup | {key: it for key, it in last.items() if key[0] == "/minutes"}, but=["/tokens"])
        cluster.network.expect({"a later rule's packet": (LATER, False)})
        cluster.demand("the later customer is gone", lambda: cluster.api("/customers/hale")[0] == 404)
        for name, token in tokens.items():
            cluster.check_token(f"the {name} token", token, 401, ["controller", "enforcer"])
        cluster.add_token("kept")
        cluster.check_token("the token that was added again", cluster.tokens["kept"], 200)
        cluster.check_blocks_anew("198.18.8.1")
        backup = cluster.take_backup()

        cluster.step("restoring the controllers and the aggregators")
        cluster.add_customer("isle", "198.19.7.0/24")
        cluster.stop(*controllers, *cluster.role("aggregator"), how=signal.SIGKILL)
        cluster.wipe(*controllers, *cluster.role("aggregator"))
        cluster.restore_backup("controller-0", "aggregator-0-0")
        cluster.demand("the folder differs", lambda: "isle" in cluster.cli("plan", "diff").stdout)
        cluster.follow("reload", "--force")
        cluster.check_kept(backup, but=["/tokens"])
        cluster.check_blocks_anew("198.19.7.1")
        return cluster.verdict()


judge(main)
