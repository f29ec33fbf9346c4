"""The manual's way back to an earlier customer file can empty it. Nothing repairs it, and no controller starts again.

Input: three machines. `floodwall plan DIR show 6 > DIR/customers.csv` (docs/changes.md) names a plan that is not
kept, so the file is empty and the reload is refused. The operator runs `plan pull` to bring the folder back, which
exits 0. Later the tokens are renewed by docs/keys.md: copy the bundles, and restart the controllers.

Right: a bad file changes nothing, so the restarted controller serves the plan in force, or a command refuses first.
With --control plan 1 is asked for.
"""

from ops_rig import CONTROL, Cluster, judge, machines, say, until, write


def main():
    with Cluster(hosts=machines()) as cluster:
        write(cluster.dir + "/customers.csv", cluster.cli("plan", "show", 1 if CONTROL else 6).stdout)
        say("reload exits", cluster.cli("reload").returncode)
        for command in (("plan", "pull"), ("token", "--renew")):
            done = cluster.cli(*command)
            say(*command, "exits", done.returncode)
            if done.returncode:
                return True, f"{command[0]} refused: {done.stderr.strip()}"
        cluster.copy_bundles()
        cluster.stop("controller-0")
        cluster.start("controller-0")
        is_ready = until(lambda: not cluster.unready("controller-0"), 15)
        return is_ready, f"the restarted controller serves: {is_ready}" + ("" if is_ready else "; " + cluster.log("controller-0").split("customers.csv")[-1].strip())


judge(main)
