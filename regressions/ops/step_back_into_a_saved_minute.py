"""After a step back into the middle of a saved minute, that minute lacks the later records and is not marked.

Input: acme has steady traffic, and a minute is saved as complete. 100 s after its start the controllers' clocks step back
70 s. From then on acme is quieter, and bolt has traffic, which the windows of that minute's second half count.

Right (INTERFACE.md: "later data marks it `superseded`"): the minute is superseded, so bolt's is no complete zero.
With --control the step comes 35 s earlier, and lands before the minute's start. Needs `cc`.
"""

import os
import struct
import subprocess
import time

import load_rig
from ops_rig import CONTROL, CUSTOMERS, Cluster, NotJudged, judge, say

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    static volatile long *ahead;
    if (!real) ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0), real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, t);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) t->tv_sec += *ahead;
    return result;
}
"""


class Stepped(Cluster):
    ahead = None

    def set_clocks(self, ahead):
        self.ahead = ahead
        file = os.open(self.root + "/ahead", os.O_WRONLY | os.O_CREAT)
        os.write(file, struct.pack("q", ahead))
        os.close(file)

    def wait_for(self, moment):
        time.sleep(max(0, moment - time.time() - self.ahead))

    def start(self, *names):
        subprocess.run(["cc", "-shared", "-fPIC", "-w", "-x", "c", "-o", self.root + "/step.so", "-", "-ldl"], input=SOURCE, text=True, check=True)
        self.set_clocks((40 - int(time.time())) % 60)
        for name in names:
            if name in self.role("controller"):
                os.environ.update(LD_PRELOAD=self.root + "/step.so", AHEAD=self.root + "/ahead")
            super().start(name)
            os.environ.pop("LD_PRELOAD", None)


def main():
    with Stepped(CUSTOMERS + "bolt,198.19.0.0/24,200k,2G\n") as cluster:
        traffic = load_rig.Traffic(cluster, "198.18.1.1")
        traffic.play("acme", [load_rig.record(f"198.18.2.{n}") for n in range(1, 6)])
        minute = int(time.time() + cluster.ahead) // 60 * 60 + 60
        cluster.wait_for(minute + (66 if CONTROL else 100))
        first = cluster.get(f"/minutes/{minute}?by=customer")
        if not first["saved"] or first["status"] != "complete" or first["superseded"]:
            raise NotJudged(f"before the step: {first}")
        traffic.end("acme")
        cluster.set_clocks(cluster.ahead - 70)
        traffic.play("bolt", [load_rig.record("198.19.0.7")])
        cluster.wait_for(minute + 80)
        window = cluster.get(f"/windows/{minute + 50}?by=customer")
        say(window)
        if "bolt" not in [row["key"] for row in window["rows"]]:
            raise NotJudged("the window lacks bolt")
        say(cluster.get(f"/series/minutes?from={minute}&to={minute + 60}&customer=bolt")["points"])
        after = cluster.get(f"/minutes/{minute}?by=customer")
        return after["superseded"], f"the minute is {after['status']}, superseded: {after['superseded']}, with {[row['key'] for row in after['rows']]}"


judge(main)
