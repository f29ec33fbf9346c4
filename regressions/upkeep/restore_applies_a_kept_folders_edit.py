"""A restore puts in force an edit that waits in the cluster's folder, which has survived.

Input: a backup is taken. An operator then drafts a lower limit for acme, and does not reload. The machines are lost, and the backup is
restored into the same folder.
Right: the backup's limit is in force, and `plan diff` shows the draft.
With --control there is no draft, and nothing differs.
"""

from machines_rig import *

with Machines() as cluster:
    backup = cluster.backup()
    CONTROL or edit(cluster.dir + "/customers.csv", lambda text: text.replace("acme,198.18.0.0/16,200k", "acme,198.18.0.0/16,20k"))
    cluster.lose(*HOSTS)
    cluster.restore(backup)
    time.sleep(10)
    say(diff := cluster.must("plan", "diff"))
    limit = re.search(r"acme,.*,(\w+)", cluster.must("plan", "show"))[1]
    finish(limit == "200k" and ("0 changed" if CONTROL else "200k -> 20k") in diff, f"acme's limit is {limit} after the restore")
