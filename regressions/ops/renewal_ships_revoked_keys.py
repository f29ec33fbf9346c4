"""`token --renew` in a second folder writes bundles with revoked keys, and the manual's restart shuts the nodes out.

Input: three machines with bundles, and two operators with a copy of the folder each. B rotates the keys of the enforcer's
machine as docs/keys.md says. A then renews the tokens by the same page: `token --renew`, copy the bundles, restart.

Right (docs/keys.md): "A folder that lacks a key in force neither reloads nor writes bundles". So the renewal is refused, or
the enforcer comes back. With --control no key is rotated.
"""

from ops_rig import CONTROL, HOSTS, Cluster, copy_folder, judge, machines, say, until


def main():
    with Cluster(hosts=machines()) as cluster:
        second = copy_folder(cluster.dir, cluster.root + "/second")
        if not CONTROL:
            cluster.must("replace", HOSTS[2], HOSTS[2], dir=second)
            cluster.must("reload", dir=second)
            cluster.copy_bundles(HOSTS[2], dir=second)
            cluster.stop(*cluster.on(HOSTS[2]))
            cluster.start(*cluster.on(HOSTS[2]))
            cluster.wait_ready()
        renewal = cluster.cli("token", "--renew")
        say("token --renew exits", renewal.returncode, "and says:", " ".join(renewal.stderr.split()))
        if renewal.returncode:
            return True, "the folder was refused"
        cluster.copy_bundles()
        cluster.learn()
        cluster.restart("controller-0", "controller-1")
        cluster.stop("enforcer-0")
        cluster.start("enforcer-0")
        until(lambda: not cluster.unready(), 15)
        return not cluster.unready(), f"not ready 15 s after the restart: {cluster.unready()}"


judge(main)
