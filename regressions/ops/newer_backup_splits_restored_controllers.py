"""After a whole restore, one controller that is restored from a later backup splits the controllers for good.

Input: a controller is backed up twice, with operators' rules and a few restarts in between. Every node is stopped, and the
cluster is restored from the first backup by docs/backup.md. Operators add three rules, which are installed. Then that controller
loses its disk, and gets the newest backup on the shelf, which is the second ("An old copy of the folder is safe too").

Right (P3, and "a node that comes back with an old or empty disk catches up before it votes or answers"): every controller and
the edge have the three rules, and none of the abandoned ones. With --control it gets the first backup.
"""

import shutil
import time

from ops_rig import CONTROL, Cluster, NotJudged, judge, say, until

NODE = "controller-0"


def main():
    with Cluster() as cluster:
        controllers = cluster.role("controller")

        def block(*hosts):
            for host in hosts:
                if not until(lambda host=host: cluster.api("/rules", {"target": host})[0] == 200, 20):
                    raise NotJudged("a rule was refused")

        def back_up(name):
            cluster.back_up(NODE)
            return shutil.move(f"{cluster.root}/backup/{NODE}", f"{cluster.root}/{name}")

        def views():
            answers = {name: cluster.ask(name, "/api/v1/rules") for name in controllers}
            listed = {name: sorted(it["target"] for it in body["rules"]) for name, (code, body) in answers.items() if code == 200}
            return {**listed, "edge": sorted(cluster.filters())}

        first = back_up("monday")
        for _ in range(4):
            cluster.restart(until(lambda: cluster.get("/status")["leader"], 10))
        block("198.18.1.1", "198.18.1.2", "198.18.1.3")
        second = back_up("tuesday")

        cluster.stop_all()
        cluster.wipe(*controllers)
        shutil.copytree(first, cluster.data(NODE))
        cluster.declare_restore()
        cluster.start(*cluster.nodes)
        cluster.wait_ready()
        wanted = [f"198.18.2.{n}/32" for n in (1, 2, 3)]
        block(*wanted)
        if not until(lambda: list(views().values()) == [wanted] * 4, 20):
            raise NotJudged(f"the restored cluster has {views()}")

        cluster.stop(NODE)
        cluster.wipe(NODE)
        shutil.copytree(first if CONTROL else second, cluster.data(NODE))
        cluster.start(NODE)
        time.sleep(15)
        say("not ready:", cluster.unready(), "; `status` exits", cluster.cli("status").returncode)
        after = views()
        return all(targets == wanted for targets in after.values()), str(after)


judge(main)
