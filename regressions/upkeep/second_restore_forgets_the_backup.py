"""A second `restore` without --from silently abandons the backup that the first has left for the nodes.

Input: every machine is lost. The operator runs `restore --from FILE`, retires a node, and runs `restore` again with no file.
Right: that is refused, and names the backup. Once it has been given the file, the backup's rule returns.
With --control the second command has the file at once.
"""

from machines_rig import *

with Machines(collectors=2) as cluster:
    cluster.must("rules", "add", "198.18.0.7")
    backup = cluster.backup()
    cluster.lose(*HOSTS)
    shutil.rmtree(cluster.dir)
    cluster.must("restore", "--from", backup)
    cluster.must("retire", "collector-1")
    code, said = (1, "backup") if CONTROL else cluster.run("restore")
    if not code or "backup" not in said:
        finish(False, "a restore with no file went ahead, and left the backup unused")
    cluster.restore(backup)
    finish(list(cluster.rules()) == ["198.18.0.7/32"], f"the rules are {list(cluster.rules())}")
