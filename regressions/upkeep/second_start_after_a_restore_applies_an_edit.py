"""A backup is taken, and a lower limit for acme is drafted and not reloaded. The machines are lost, and the backup is restored.
Before step 5, every node is started once more, as after a second power cut.

Right: the backup's limit is in force. With --control the nodes start only once."""

import re
import time

from machines_rig import CONTROL, HOSTS, Machines, edit, finish

with Machines() as cluster:
    backup = cluster.backup()
    edit(cluster.dir + "/customers.csv", lambda text: text.replace("acme,198.18.0.0/16,200k", "acme,198.18.0.0/16,20k"))
    cluster.lose(*HOSTS)
    cluster.restore(backup)
    if not CONTROL:
        cluster.stop()
        cluster.start()
        cluster.wait_ready()
    time.sleep(10)
    limit = re.search(r"acme,.*,(\w+)", cluster.must("plan", "show"))[1]
    finish(limit == "200k", f"acme's limit is {limit} after the restore")
