"""`retire` and `reload` are refused as "an older copy" if another operator added the node, however often one pulls.

Input: two operators with a folder each, as docs/changes.md advises. A adds a collector. B copies `secrets/` and pulls,
retires that collector and reloads, by docs/nodes.md. When refused, B does what the error says: pull, and again.

Right: the reload retires it. With --control B retires a collector that `init` made.
"""

import shutil

from ops_rig import CONTROL, Cluster, copy_folder, judge, say


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        second = copy_folder(cluster.dir, cluster.root + "/second")
        cluster.must("add", "collector")
        cluster.must("reload")
        shutil.copytree(cluster.dir + "/secrets", second + "/secrets", dirs_exist_ok=True)
        codes = []
        while len(codes) < 3 and 0 not in codes:
            cluster.must("plan", "pull", dir=second)
            cluster.must("retire", "collector-1" if CONTROL else "collector-2", dir=second)
            done = cluster.cli("reload", dir=second)
            say(done.stderr.strip())
            codes.append(done.returncode)
        return codes == [0], f"pull, retire, reload: the reloads exit {codes}"


judge(main)
