"""A second operator's folder, though pulled and passed by `check`, puts revoked keys into the bundles.

Input: three machines with bundles. Operators A and B each have a copy of the cluster's folder. A rotates one machine's keys
as docs/keys.md says. Later B pulls, changes a limit, checks and reloads. Then B copies the bundles and restarts that
machine's enforcer, as docs/changes.md says.

Right: the enforcer is ready again; or one of B's commands fails, and so tells B that B's keys are out of date.
With --control no key is rotated.
"""

from ops_rig import (
    CONTROL,
    HOSTS,
    Cluster,
    copy_folder,
    judge,
    machines,
    read,
    say,
    until,
    write,
)


def main():
    with Cluster(hosts=machines()) as cluster:
        cluster.must("plan", "pull")
        second, host = copy_folder(cluster.dir, cluster.root + "/second"), HOSTS[2]
        if not CONTROL:
            cluster.must("replace", host, host)
            cluster.must("reload")
            cluster.copy_bundles(host)
            cluster.stop(*cluster.on(host))
            cluster.start(*cluster.on(host))
            cluster.wait_ready()

        for words in (["plan", "pull"], ["check"], ["reload"]):
            if words == ["check"]:
                write(second + "/customers.csv", read(second + "/customers.csv").replace("200k", "300k"))
            done = cluster.cli(*words, dir=second)
            say(f"B: {' '.join(words)} exits {done.returncode}:", (done.stdout + done.stderr).splitlines()[-1])
            if done.returncode:
                return not CONTROL, f"`{' '.join(words)}` stopped B"
        cluster.copy_bundles(dir=second)
        cluster.stop("enforcer-0")
        cluster.start("enforcer-0")
        is_ready = until(lambda: not cluster.unready("enforcer-0"), 30)
        say(cluster.log("enforcer-0").splitlines()[-1])
        return bool(is_ready), f"the restarted enforcer is {'ready' if is_ready else 'still shut out after 30 s'}"


judge(main)
