"""An edit that controllers pass over at a start, because it has been in force before, is reported nowhere.

Input: an operator applies edits by restarting the controllers. They turn a row's `alert_only` off, on, and off again.
With --control the last edit also changes a note.

Right: the last edit is in force, or `ignored_files` and `status` say that it is not.
"""

import time

from ops_rig import CONTROL, Cluster, judge, say, write

FILE = "customer,prefix,host_pps,alert_only,note\nacme,198.18.0.0/16,200k,{},{}\n"


def main():
    with Cluster(FILE.format("yes", "")) as cluster:
        for text in (FILE.format("no", ""), FILE.format("yes", ""), FILE.format("no", "x" * CONTROL)):
            write(cluster.dir + "/customers.csv", text)
            cluster.restart(*cluster.role("controller"))
            time.sleep(5)
            is_in_force = cluster.get("/plans/current")["customers"] == text
            say(is_in_force)
        status, ignored = cluster.cli("status"), cluster.get("/plans")["ignored_files"]
        print(status.stdout)
        return is_in_force or bool(ignored), f"in force: {is_in_force}; ignored_files is {ignored}, and `status` exits {status.returncode}"


judge(main)
