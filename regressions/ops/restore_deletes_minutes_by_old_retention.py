"""Restoring the controllers deletes saved minutes, on three intact replicas, by a retention that was raised since.

Input: a controller is backed up while `retention_days` is 1 (standing for the default 30). It is then raised to 400, as
docs/after-an-attack.md advises for billing, and reloaded. A day and forty minutes of minutes are saved, with every clock
running 150 times as fast. At normal speed again, the controllers lose their disks and are restored by the four steps of
docs/backup.md, with the newest folder. The replicas keep their folders, which step 2 allows. Step 4 follows at once.

Right: every minute that was saved before is served afterwards. All are far younger than 400 days.
With --control the controller is backed up after the reload. It takes about twelve minutes, and needs `cc`.
"""

import os
import time

import fast_time_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, read, say, until, write

BY, MINUTES = 150, 1440 + 40


class Aged(Cluster):
    """Its nodes' clocks run `by` times as fast from `origin`, and are `ahead` too."""

    by, origin, ahead, library = 1, 0, 0, None

    def now(self):
        return int(self.origin + (time.time() - self.origin) * self.by + self.ahead)

    def set_pace(self, by):
        self.stop_all()
        self.origin, self.ahead, self.by = int(time.time()), self.now() + self.by - int(time.time()), by

    def start(self, *names):
        self.library = self.library or fast_time_rig.build(self.root)
        os.environ.update(LD_PRELOAD=self.library, FAST_BY=str(self.by), FAST_ORIGIN=str(self.origin), FAST_AHEAD=str(self.ahead))
        super().start(*names)
        del os.environ["LD_PRELOAD"]

    def saved(self, since):
        code, answer = self.api(f"/series/minutes?from={since}&to={self.now()}")
        return {point["epoch"] for point in answer["points"] if point["status"]} if code == 200 else set()

    def retain(self, days):
        path = self.dir + "/floodwall.toml"
        write(path, "\n".join(f"retention_days = {days}" if line.startswith("retention_days") else line for line in read(path).split("\n")))
        self.must("reload")

    def age(self, since):
        self.set_pace(BY)
        self.start(*[name for name in self.nodes if name != "enforcer-0"])

        def is_old():
            say(count := len(self.saved(since)), "minutes are saved of", (self.now() - since) // 60)
            return count >= MINUTES
        if not until(is_old, 820, 10):
            raise NotJudged(f"only {len(self.saved(since))} minutes were saved")
        self.set_pace(1)

    def restore_whole(self, since):
        self.start(*self.nodes)
        self.wait_ready()
        time.sleep(5)
        before = self.saved(since)
        oldest = f"/minutes/{min(before)}"
        say(len(before), "minutes are saved, and the oldest says saved:", self.get(oldest)["saved"])
        self.back_up_folder()
        self.stop_all()
        self.restore_folder()
        self.restore("controller-0")
        self.wipe("controller-1", "controller-2")
        self.declare_restore()
        self.start(*self.nodes)
        self.wait_ready()
        say(self.must("plan", "diff").strip())
        say(self.must("reload", "--force").strip())
        time.sleep(15)
        after = until(lambda: self.saved(since), 10)
        if not after:
            raise NotJudged("no series")
        lost = before - after
        return not lost, f"{len(lost)} of {len(before)} saved minutes are gone, and the oldest answers {self.api(oldest)[0]}"


def main():
    with Aged() as cluster:
        since = cluster.now() - 120
        cluster.retain(1)
        if not CONTROL:
            cluster.back_up("controller-0")
        cluster.retain(400)
        if CONTROL:
            cluster.back_up("controller-0")
        cluster.age(since)
        return cluster.restore_whole(since)


if __name__ == "__main__":
    judge(main)
