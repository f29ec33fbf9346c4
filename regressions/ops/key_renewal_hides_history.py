"""`floodwall restore` is run with no --from and every disk kept, which loses nothing.

Right: a token for acme still shows acme's saved minute. With --control the nodes only restart.
"""

import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster() as cluster:
        cluster.must("token", "add", "old", "--customer", "acme")
        Traffic(cluster, "198.18.9.1")
        minute = (int(time.time()) + 67) // 60 * 60
        cluster.wait_saved(minute)
        cluster.stop_all()
        if not CONTROL:
            cluster.declare_restore()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        token = cluster.must("token", "add", "new", "--customer", "acme").strip()
        time.sleep(3)
        cluster.get(f"/minutes/{minute}")
        code, _ = cluster.api(f"/minutes/{minute}", token=token)
        return code == 200, f"the operator is shown the minute, and acme's token gets {code}"


judge(main)
