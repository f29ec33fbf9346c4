"""A second folder gives a replacement controller the admin token that `token --renew` revoked, and it works again.

Input: three machines. A second operator has a copy of the folder and a named token. The folder's tokens are renewed as
docs/keys.md says, and every controller refuses the old one. Then a machine dies, and the second operator, whose
`secrets/` is from before the renewal, pulls the plan and replaces the machine as docs/nodes.md says.

Right: a command refuses the stale folder, or the revoked token is still refused by every controller.
With --control the second folder gets a copy of `secrets/` after the renewal.
"""

import shutil

from ops_rig import (
    CONTROL,
    HOSTS,
    Cluster,
    NotJudged,
    copy_folder,
    judge,
    machines,
    say,
)


def main():
    with Cluster(hosts=machines()) as cluster:
        old = cluster.token
        named = max(cluster.must("token", "add", "bob", "--role", "admin").split(), key=len)
        second = copy_folder(cluster.dir, cluster.root + "/second")
        cluster.must("token", "--renew")
        cluster.copy_bundles()
        cluster.restart(*cluster.role("controller"), "enforcer-0")
        cluster.learn()
        if any(cluster.ask(name, "/api/v1/rules", token=old)[0] != 401 for name in cluster.role("controller")):
            raise NotJudged("the renewal did not revoke the token")
        if CONTROL:
            shutil.copytree(cluster.dir + "/secrets", second + "/secrets", dirs_exist_ok=True)
        moved = cluster.on(HOSTS[1])
        cluster.stop(*moved)
        for command in (["plan", "pull"], ["replace", HOSTS[1], "127.0.5.9"], ["reload"]):
            done = cluster.cli(*command, dir=second, token=named)
            say(command, done.returncode, done.stdout, done.stderr)
            if done.returncode:
                return True, f"the stale folder is refused: {done.stderr.strip()}"
        cluster.learn(second)
        cluster.copy_bundles(dir=second)
        cluster.start(*moved)
        cluster.wait_ready()
        code, _ = cluster.ask("controller-1", "/api/v1/rules", {"target": "198.18.0.66"}, token=old)
        rules = [it["target"] for it in cluster.ask("controller-0", "/api/v1/rules", token=named)[1]["rules"]]
        return code == 401, f"a block posted with the revoked token is answered {code}, and the rules are {rules}"


judge(main)
