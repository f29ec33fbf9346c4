#!/usr/bin/env python3
"""Starves one controller for a while under queries, and shows how it answers afterwards.

usage: unshare -n starved_controller.py FLOODWALL FOLDER SHARE

It needs root. FOLDER is emptied first. There are 400 enforcers and 1,000 rules whose floods end as the starving
begins. For 30 s the controller then runs for SHARE of each half second.
"""
import os
import signal
import sys
import time

from asked_controller import AskedController

binary, folder, share = sys.argv[1], sys.argv[2], float(sys.argv[3])
LOAD = ["--customers", "3000", "--addresses", "100000", "--rate", "100000", "--routers", "16", "--formats", "ipfix",
        "--limit-records", "100"]
STARVED = range(30, 60)


def cpu_seconds():
    return sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


with AskedController(binary, folder, LOAD, enforcers=400) as controller:
    pid = controller.start()
    controller.play("--floods", "1000", "--floods-within", "10", "--seconds", str(STARVED.start))
    first, used = int(time.time()) + 1, cpu_seconds()
    for half in range(2 * 130):
        second, epoch = half // 2, first + half // 2
        time.sleep(max(0, first + half / 2 - time.time()))
        controller.ask(["windows/latest", f"windows/{epoch - 5}?limit=0", f"minutes/{epoch // 60 * 60}", "rules"])
        if second in STARVED:
            os.kill(pid, signal.SIGSTOP)
            time.sleep((1 - share) / 2)
            os.kill(pid, signal.SIGCONT)
        if half % 20 == 19:
            controller.report(second, second in STARVED, f"{(cpu_seconds() - used) / 10:.2f} cores")
            used = cpu_seconds()
