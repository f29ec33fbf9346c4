"""A restore from a backup that is older than half of the retention sets aside the minutes of an intact replica.

Input: `retention_days` is 1, which stands for the default 30. A backup is taken, and then a day of minutes is saved, with the nodes'
clocks running 150 times as fast. At normal speed again, two of the three machines lose their disks. That is most of the controllers, so the
operator restores the backup by the manual's steps. The third machine, with aggregator-0-0, is untouched.
Right: every minute that this replica holds stays readable.
With --control the backup is taken after that day. It takes about twelve minutes, and needs `cc`.
"""

import fast_time_rig
from machines_rig import *

BY, MINUTES = 150, 1440 + 20


class Aged(Machines):
    by, origin, ahead = 1, 0, 0

    def now(self):
        return int(self.origin + (time.time() - self.origin) * self.by + self.ahead)

    def restart_at_pace(self, by):
        self.stop()
        self.origin, self.ahead, self.by = int(time.time()), self.now() + self.by - int(time.time()), by
        self.env = {"LD_PRELOAD": library, "FAST_BY": str(by), "FAST_ORIGIN": str(self.origin), "FAST_AHEAD": str(self.ahead)}
        self.start(*(name for name in self.nodes if by == 1 or name != "enforcer-0"))

    def minutes(self):
        return {it["epoch"] for it in self.api(f"/series/minutes?from={since}&to={self.now()}", seconds=5).get("points", []) if it["status"]}


def has_aged():
    """At such a pace, a busy machine can make the nodes lose one another, so they are then restarted."""
    count = len(seen)
    seen.update(cluster.minutes())
    say(len(seen), "minutes")
    len(seen) > count or cluster.restart_at_pace(BY)
    return len(seen) >= MINUTES


with Aged(config=setting("retention_days", 1)) as cluster:
    since, library, seen = int(time.time()) - 120, fast_time_rig.build(cluster.root), set()
    need(cluster.minutes, 100, "a saved minute")
    backup = CONTROL or cluster.backup()
    cluster.restart_at_pace(BY)
    wait_for(has_aged, 760, every=10) or broken("no day was saved")
    cluster.restart_at_pace(1)
    cluster.wait_ready()
    time.sleep(5)
    backup = cluster.backup() if CONTROL else backup
    # The oldest are about to expire.
    before = set(sorted(need(cluster.minutes, 20, "the series"))[10:])
    cluster.lose(*HOSTS[1:])
    cluster.restore(backup)
    cluster.finish_restore()
    wait_for(lambda: before <= cluster.minutes(), 20, every=2)
    lost = before - cluster.minutes()
    print(*(line for line in cluster.log("aggregator-0-0").splitlines() if "backup" in line), sep="\n")
    finish(not lost, f"{len(lost)} of the {len(before)} saved minutes that the intact replica held are gone")
