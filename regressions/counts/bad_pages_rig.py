"""What the checks of damaged archives share: about 60 saved minutes, a page to zero, and the count of what is left."""

import random
import signal
import time

from counts_rig import CONTROL, Router, broken, finish

CUSTOMERS = "customer,prefix\nacme,198.18.0.0/16\n"
PAGE = 4096


class History:
    """Makes the minutes quickly, by moving every clock. A minute that the cluster had no time to notice does not exist."""

    def __init__(self, cluster):
        self.cluster, self.replicas = cluster, cluster.role("aggregator")
        Router(cluster, lambda _: [(f"198.18.{random.randrange(256)}.{random.randrange(250)}", "udp", 1, 100) for _ in range(1500)])
        time.sleep(6)
        deadline = time.monotonic() + 400
        while min(held := self.held()) < 55 or max(held) > min(held):
            if time.monotonic() > deadline:
                broken(f"the replicas have saved {held} minutes")
            if min(held) < 55:
                cluster.move_clocks(cluster.skew + 60)
            time.sleep(1)
        time.sleep(15)
        self.last = int(cluster.now()) - 240
        self.minutes = self.saved_minutes()

    def held(self):
        return [sum(self.cluster.metrics(name, "archive_saved").values()) for name in self.replicas]

    def saved_minutes(self):
        points = self.cluster.must(f"/series/minutes?from={self.cluster.first_minute}&to={self.last}")["points"]
        return sorted(point["epoch"] for point in points if point["status"])

    def stop(self, *names):
        for name in names:
            self.cluster.signal(name, signal.SIGTERM)
            self.cluster.processes[name].wait()

    def spoil(self, name, number, holds):
        """Zeroes each page that `holds(page, minute)`, since one that is no longer in use may have an older copy."""
        with open(self.cluster.data_dir(name) + "/minutes.redb", "r+b") as file:
            data = file.read()
            places = [at for at in range(0, len(data), PAGE) if holds(data[at:at + PAGE], self.minutes[number])]
            if not places:
                broken("the minute's page was not found")
            for at in [] if CONTROL else places:
                file.seek(at)
                file.write(bytes(PAGE))
        print(name, "has", len(places), "bad pages")

    def judge(self):
        cluster = self.cluster
        for name in cluster.dead():
            cluster.start(name)
        cluster.wait_healthy(*self.replicas, seconds=60)
        lost = sorted({*self.minutes} - {*self.saved_minutes()})
        for name in self.replicas:
            print(name, cluster.metrics(name, "archive_saved"), [line[:200] for line in cluster.log(name).splitlines() if "damaged" in line][:3])
        print([cluster.get(f"/minutes/{minute}") for minute in lost[:1]])
        finish(not lost, f"{len(lost)} of {len(self.minutes)} saved minutes are gone, and all three replicas answer 200")
