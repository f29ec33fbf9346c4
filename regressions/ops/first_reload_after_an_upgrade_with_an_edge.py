"""A cluster of 0.3.0, whose plans say nothing of edges, takes its own files after an upgrade.

Input: its edge is not the default one, and it has had one reload. The old program is `floodwall-0.3.0` on the PATH.

The controllers note the base of the folder that they start from, so the reloads come from copies that 0.3.0 left.

Right: a copy from before that reload is refused, one from after it is taken, and `plan pull` then works there.
"""

import os
import shutil
import sys

from edges_rig import own_network
from ops_rig import Cluster, NotJudged, judge, read, write

FIRST = "customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n"
SECOND = FIRST + "bolt,198.19.0.0/16,100k\n"
ENFORCER = 'name = "enforcer-0"\n'


def main():
    old = shutil.which("floodwall-0.3.0")
    if not old:
        raise NotJudged("floodwall-0.3.0 is not on the PATH")
    cluster = Cluster(FIRST, program=old)
    config, customers = cluster.dir + "/floodwall.toml", cluster.dir + "/customers.csv"
    write(config, read(config).replace(ENFORCER, ENFORCER + 'edge.kind = "nftables"\n'))

    def copy(name):
        return shutil.copytree(cluster.dir, f"{cluster.dir}-{name}", ignore=shutil.ignore_patterns("data"))

    with cluster:
        older = copy("older")
        write(customers, SECOND)
        cluster.must("reload")
        cluster.stop_all()
        newer = copy("newer")
        cluster.program = os.path.abspath(sys.argv[1])
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        stale, own = (cluster.cli("reload", dir=folder).returncode for folder in [older, newer])
        pull = cluster.cli("plan", "pull", dir=newer).returncode
    return stale != 0 and own == pull == 0, f"exit codes: older files {stale}, its own files {own}, pull {pull}"


own_network()
judge(main)
