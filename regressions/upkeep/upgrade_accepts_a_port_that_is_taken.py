"""`upgrade` accepts files with which a node cannot start, and that node then ends.

Input: the collector's `flows_port` has been changed to 2055 and reloaded, and the collector has not been restarted since. Another
program holds that port. Then another build is installed, and `upgrade` is run.
Right: nothing changes, and the command names the address. Once the port is free, the upgrade moves the collector there.
With --control the port is free from the start.
"""

import socket

from machines_rig import *

with Machines() as cluster, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other:
    CONTROL or other.bind((HOSTS[0], 2055))
    edit(cluster.dir + "/floodwall.toml", setting("flows_port", 2055))
    cluster.must("reload")
    cluster.ship()
    cluster.install()
    if not CONTROL:
        code, said = cluster.run("upgrade", "--dry-run")
        (code and "2055" in said) or finish(False, "the trial says: " + said)
    other.close()
    cluster.must("upgrade")
    traffic = Traffic(cluster, "198.19.0.1")
    traffic.play("flood", [record("198.18.0.7")] * 10)
    finish(bool(wait_for(cluster.filters, 30)) and not cluster.dead(), f"the edge has {list(cluster.filters())}, and these have ended: {cluster.dead()}")
