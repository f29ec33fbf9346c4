"""A machine that once had a controller gets the admin token in its bundle when it comes back as a mere enforcer.

Input: a controller's machine is replaced. It is repaired and added again with one enforcer, and its bundle is read.

Right: the bundle holds only that enforcer's secrets, and no token that commands the controllers (S3, S10).
With --control the enforcer is added on a machine that is new.
"""

import os

from ops_rig import CONTROL, HOSTS, Cluster, judge, machines, read


def main():
    with Cluster(hosts=machines()) as cluster:
        cluster.stop(*cluster.on(HOSTS[1]))
        cluster.must("replace", HOSTS[1], "127.0.6.2")
        cluster.must("reload")
        host = "127.0.6.9" if CONTROL else HOSTS[1]
        cluster.must("add", "enforcer", "--on", host)
        secrets = f"{cluster.dir}/hosts/{host}/secrets"
        names = sorted(os.listdir(secrets))
        tokens = [read(f"{secrets}/{name}").strip() for name in names if name.endswith(".token")]
        admins = sum(cluster.api("/tokens", token=token)[0] == 200 for token in tokens)
        return not admins, f"the enforcer's bundle holds {admins} working admin token(s): {names}"


judge(main)
