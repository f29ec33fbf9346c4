"""A node that was retired under 0.4.0 comes back with its old key, once the cluster is upgraded and older files are reloaded.

Input: a 0.4.0 cluster retires a collector. It is upgraded, and the floodwall.toml from before the retirement is reloaded.
The old program is named by FLOODWALL_OLD, or is `floodwall-0.4.0` on the PATH.

Right: the reload is refused.
With --control the collector is retired after the upgrade.
"""

import os
import shutil
import sys
import time

from ops_rig import CONTROL, Cluster, NotJudged, judge, read, write


def main():
    old = os.environ.get("FLOODWALL_OLD") or shutil.which("floodwall-0.4.0")
    if not old:
        raise NotJudged("set FLOODWALL_OLD to the 0.4.0 program")
    with Cluster(program=old, options=["--collectors", 2]) as cluster:
        def retire():
            cluster.must("retire", "collector-1")
            cluster.must("reload")

        older = read(cluster.dir + "/floodwall.toml")
        if not CONTROL:
            retire()
        cluster.stop_all()
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.learn()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        if CONTROL:
            retire()
        time.sleep(2)
        write(cluster.dir + "/floodwall.toml", older)
        done = cluster.cli("reload")
        return "was retired" in done.stderr, f"the reload exits {done.returncode}: {done.stderr.strip()}"


judge(main)
