"""Moving nodes back to a repaired machine is refused as an older copy, if another operator moved them away.

Input: three machines, and two operators with a folder each. B replaces a machine with a spare. A copies `secrets/` and pulls.
The machine is repaired, and A moves the nodes back by docs/nodes.md: `replace`, then reload.

Right: the folder is based on the plan in force and the edit is floodwall's own, so the reload goes through, as it does after
`retire`. With --control A moves them to a fifth address.
"""

import shutil

from ops_rig import CONTROL, HOSTS, Cluster, copy_folder, judge, machines

SPARE = "127.0.5.4"


def main():
    with Cluster(hosts=machines()) as cluster:
        second, moved = copy_folder(cluster.dir, cluster.root + "/second"), cluster.on(HOSTS[1])
        cluster.stop(*moved)
        cluster.must("replace", HOSTS[1], SPARE, dir=second)
        cluster.must("reload", dir=second)
        cluster.learn(second)
        cluster.copy_bundles(dir=second)
        cluster.start(*moved)
        cluster.wait_ready()
        shutil.copytree(second + "/secrets", cluster.dir + "/secrets", dirs_exist_ok=True)
        cluster.must("plan", "pull")
        cluster.must("replace", SPARE, "127.0.5.5" if CONTROL else HOSTS[1])
        done = cluster.cli("reload")
        return done.returncode == 0, f"the reload exits {done.returncode}: {' '.join(done.stderr.split())}"


judge(main)
