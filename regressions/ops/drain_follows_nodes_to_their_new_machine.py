"""A drain of a machine goes on quieting its nodes after `replace` has moved them to another machine, in another site.

Input: machine 127.0.5.2 is drained for 7 days and stopped. It does not come back, so it is replaced by docs/nodes.md with
127.0.5.9@s9. That machine, which nobody has drained, then dies.

Right: `status` exits 4. With --control the first machine is not drained.
"""

import signal
import time

from ops_rig import CONTROL, Cluster, judge, machines, say

OLD, NEW = "127.0.5.2", "127.0.5.9"


def main():
    with Cluster(hosts=machines()) as cluster:
        time.sleep(5)
        names = cluster.on(OLD)
        if not CONTROL:
            cluster.must("drain", OLD, "--for", "7d")
        cluster.stop(*names)
        time.sleep(5)
        cluster.must("replace", OLD, NEW + "@s9")
        cluster.must("reload")
        cluster.learn()
        cluster.copy_bundles()
        cluster.start(*names)
        cluster.wait_ready()
        time.sleep(3)
        cluster.stop(*names, how=signal.SIGKILL)
        time.sleep(10)
        status, ended = cluster.cli("status"), cluster.cli("drain", NEW, "--end")
        say(status.stdout, ended.stderr)
        return status.returncode == 4, f"with {NEW} dead, status exits {status.returncode}"


judge(main)
