#!/usr/bin/env python3
"""A minute, while one replica's disk has failed and another replica is restarted just as the minute ends.

Input: every sync on aggregator-0-2 gives EIO, and the node runs on. Half a second after a minute ends, aggregator-0-1 is killed and
started again at once, on its own disk. Two replicas with sound disks are up from then on.
Right (issue 23: "A majority saves"; "one dead and one restarted replica may cost time. They never stop saves"): that minute is saved
within 75 s. With --control aggregator-0-2 is killed as well as having its disk fail, which is the worse fault. It needs `cc`.
"""

import os
import subprocess

from counts_rig import CONTROL, Cluster, Router, broken, finish

FAILED, RESTARTED = "aggregator-0-2", "aggregator-0-1"
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int failed(void) { return access(getenv("FAIL_FILE"), F_OK) == 0 && (errno = EIO); }
int fsync(int fd) { return failed() ? -1 : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return failed() ? -1 : syscall(SYS_fdatasync, fd); }
"""

with Cluster("customer,prefix\nacme,198.18.0.0/16\n", lead=20) as cluster:
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", cluster.root + "/fail.so", "-"], input=SHIM, text=True, check=True)
    cluster.kill(FAILED)
    os.environ.update(LD_PRELOAD=cluster.root + "/fail.so", FAIL_FILE=cluster.root + "/fail")
    cluster.start(FAILED)
    del os.environ["LD_PRELOAD"]
    cluster.wait_healthy(FAILED)
    open(cluster.root + "/fail", "w").close()
    Router(cluster, lambda _: [("198.18.0.1", "udp", 1, 100)] * 10)
    minute = cluster.first_minute
    cluster.until(minute + 35)
    if not cluster.metrics(FAILED, "archive_failing")["floodwall_archive_failing"]:
        broken("the failed disk still takes minutes")
    print("the failed replica's /healthz:", cluster.ask(FAILED, "/healthz")[0])
    if CONTROL:
        cluster.kill(FAILED)
    cluster.until(minute + 60.5)
    cluster.kill(RESTARTED)
    cluster.start(RESTARTED)
    cluster.wait_healthy(RESTARTED)
    cluster.until(minute + 135)
    found = [cluster.get(f"/minutes/{start}?limit=1") for start in (minute, minute + 60)]
    print(found, {name: cluster.metrics(name, "archive") for name in cluster.role("aggregator")[:2]})
saved = [code == 200 and reply["saved"] for code, reply in found]
finish(saved[0], f"75 s after its end the minute is saved: {saved[0]}; the next minute is saved: {saved[1]}")
