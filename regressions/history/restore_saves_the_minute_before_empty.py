"""After a restore from a backup with an older plan, the minute before the restart is saved with no records.

Input: a controller is backed up, and a customer is then added. One router is steady throughout. Half a second after a minute has
ended, the cluster is restored with --from, and every node gets SIGTERM. With --control no customer is added.

Right: that minute is saved with acme's records, or is absent. It is not saved empty.
"""

import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster() as cluster:
        Traffic(cluster, "198.18.9.1")
        cluster.back_up("controller-0")
        if not CONTROL:
            cluster.must("customer", "set", "bolt", "198.19.0.0/24")
        minute = int(time.time() + 3) // 60 * 60 + 60
        time.sleep(minute + 60.5 - time.time())
        cluster.stop(*cluster.role("controller"))
        cluster.restore("controller-0")
        cluster.declare_restore("--from", "controller-0")
        cluster.start(*cluster.role("controller"))
        cluster.wait_ready()
        cluster.wait_saved(minute + 60)
        code, answer = cluster.api(f"/minutes/{minute}")
        if code != 200:
            return True, f"the minute before the restart answers {code}"
        records = answer["total"]["records"]
        return records > 5000, f"the minute before the restart is {answer['status']}, saved is {answer['saved']}, and it has {records} of about 6,000 records"


judge(main)
