"""A backup takes in the folder's edits that were never reloaded, and a restore puts them in force in place of the backup's plan.

Input: an operator drafts a lower limit for acme, 20k in place of 200k, looks at `plan diff`, and does not reload. A backup is taken.
Every machine and the cluster's folder are lost, and that backup is restored. One of acme's hosts has its usual 100 kpps throughout.
Right: the backup's plan is in force, with the limit of 200k, and the host is not blocked.
With --control there is no draft.
"""

from machines_rig import *

with Machines() as cluster:
    traffic = Traffic(cluster, "198.19.0.1")
    traffic.play("usual", [record("198.18.0.7")])
    CONTROL or edit(cluster.dir + "/customers.csv", lambda text: text.replace("acme,198.18.0.0/16,200k", "acme,198.18.0.0/16,20k"))
    say(cluster.must("plan", "diff"))
    time.sleep(8)
    backup = cluster.backup()
    cluster.rules() and broken("the usual traffic was blocked before the restore")
    cluster.lose(*HOSTS)
    shutil.rmtree(cluster.dir)
    cluster.restore(backup)
    wait_for(cluster.filters, 25)
    print(cluster.must("plan", "diff"), cluster.must("plan"), *cluster.problems(), sep="\n")
    limit, blocked = re.search(r"acme,.*,(\w+)", cluster.must("plan", "show"))[1], sorted(cluster.filters())
    finish(limit == "200k" and not blocked, f"acme's limit was 200k at the backup, and is {limit} after the restore; blocked: {blocked or 'nothing'}")
