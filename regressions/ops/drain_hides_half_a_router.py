"""A drain is accepted for a collector that gets half of a router's export.

Input: one undeclared IPFIX router sends different records to two collectors, as behind a load balancer. The cluster adds
the two up, as docs/dual-export.md says.

Right: the drain is refused. With --control the router is declared as "parts".
"""

import time

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, NotJudged, judge, read, until, write

DECLARED = '\n[[exporters.router]]\naddress = "127.1.0.1"\nexports = "parts"\n'


def main():
    cluster = Cluster(options=["--collectors", 2])
    path = cluster.dir + "/floodwall.toml"
    write(path, read(path) + DECLARED * CONTROL)
    with cluster:
        Traffic(cluster, "198.18.8.1", collector=0)
        Traffic(cluster, "198.18.9.1", collector=1)

        def adds_up():
            code, window = cluster.api(f"/windows/{int(time.time()) - 5}?by=subnet")
            return code == 200 and len(window["rows"]) == 2
        time.sleep(15)
        if not until(adds_up, 30):
            raise NotJudged("the halves were not added up")
        drained = cluster.cli("drain", "collector-0", "--for", "1h")
        return "no collector would hear 127.1.0.1" in drained.stderr, (drained.stdout + drained.stderr).strip()


judge(main)
