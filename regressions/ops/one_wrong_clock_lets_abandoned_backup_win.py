"""One controller's clock that was ahead at one start, long ago, lets an abandoned history's backup undo acknowledged rules.

Input: controller-2's clock is a day ahead when the cluster first starts, and it is up 2 s before the others. It is mended, and is right from then on. controller-0
is backed up on Monday, the whole cluster is restarted twice, operators add rules, and it is backed up on Tuesday. The cluster
is restored from Monday's backup, and operators add three rules. Then controller-0 loses its disk and gets Tuesday's backup
(docs/backup.md: "An old copy of the folder is safe too, even one from a history that a whole restore has abandoned").

With --behind its clock is right until the restore, and a day behind from then on.

Right (P3): every controller and the edge have the three rules, and no abandoned one. With --control no clock is ever wrong.
It depends on who wins an election, so it is tried up to four times. Needs `cc`.
"""

import os
import shutil
import sys
import time

import fast_time_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, say, until

NODE, AHEAD, BEHIND = "controller-0", "controller-2", "--behind" in sys.argv


class Skewed(Cluster):
    ahead = 0 if CONTROL or BEHIND else 86_400

    def start(self, *names):
        for name in sorted(names, key=lambda it: it != AHEAD):
            if name == AHEAD and self.ahead:
                os.environ.update(LD_PRELOAD=fast_time_rig.build(self.root), FAST_BY="1", FAST_ORIGIN="0", FAST_AHEAD=str(self.ahead))
            super().start(name)
            os.environ.pop("LD_PRELOAD", None)
            if name == AHEAD and len(names) > 1:
                time.sleep(2)


def attempt():
    with Skewed() as cluster:
        controllers = cluster.role("controller")

        def block(*hosts):
            for host in hosts:
                if not until(lambda host=host: cluster.api("/rules", {"target": host})[0] == 200, 20):
                    raise NotJudged("a rule was refused")

        def back_up(name):
            cluster.back_up(NODE)
            return shutil.move(f"{cluster.root}/backup/{NODE}", f"{cluster.root}/{name}")

        def start_all():
            cluster.start(*cluster.nodes)
            cluster.wait_ready()

        def views():
            answers = {name: cluster.ask(name, "/api/v1/rules") for name in controllers}
            listed = {name: sorted(it["target"] for it in body["rules"]) if code == 200 else code for name, (code, body) in answers.items()}
            return {**listed, "edge": sorted(cluster.filters())}

        cluster.ahead = 0
        cluster.restart(AHEAD)
        monday = back_up("monday")
        for _ in range(2):
            cluster.stop_all()
            start_all()
        block("198.18.1.1", "198.18.1.2", "198.18.1.3")
        tuesday = back_up("tuesday")

        cluster.stop_all()
        cluster.wipe(*controllers)
        shutil.copytree(monday, cluster.data(NODE))
        cluster.declare_restore()
        cluster.ahead = -86_400 if BEHIND and not CONTROL else 0
        start_all()
        wanted = [f"198.18.2.{n}/32" for n in (1, 2, 3)]
        block(*wanted)
        if not until(lambda: list(views().values()) == [wanted] * 4, 20):
            raise NotJudged(f"the restored cluster has {views()}")

        cluster.stop(NODE)
        cluster.wipe(NODE)
        shutil.copytree(tuesday, cluster.data(NODE))
        cluster.start(NODE)
        time.sleep(10)
        for name in controllers:
            say(name, [line.split("rejoining the controllers")[1] for line in cluster.log(name).splitlines() if "rejoining the controllers" in line])
        say("not ready:", cluster.unready())
        after = views()
        return all(targets == wanted for targets in after.values()), str(after)


def main():
    for _ in range(4):
        if not (result := attempt())[0]:
            break
    return result


judge(main)
