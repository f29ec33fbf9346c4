#!/usr/bin/env python3
"""Runs the checker's `surges` with its collector held to a part of one core.

usage: slow_surge.py CHECKER PROGRAM CORE PART
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time

TURN = 0.02

checker, program, core, part = *sys.argv[1:3], int(sys.argv[3]), float(sys.argv[4])
with tempfile.TemporaryFile("r") as output:
    run = subprocess.Popen([checker, program, "surges", "--seed", "60101"], stdout=output, stderr=output, start_new_session=True)
    search = ["pgrep", "-s", str(run.pid), "-f", " collector-0$"]
    while run.poll() is None and not (found := subprocess.run(search, check=False, capture_output=True).stdout):
        time.sleep(0.1)
    subprocess.run(["taskset", "-apc", str(core), found.strip()], check=True, stdout=subprocess.DEVNULL)
    # The scenario pauses the collector itself at second 49.
    until = time.time() + 44
    with contextlib.suppress(ProcessLookupError):
        while time.time() < until:
            for sent, share in (signal.SIGSTOP, 1 - part), (signal.SIGCONT, part):
                os.kill(int(found), sent)
                time.sleep(TURN * share)
    run.wait()
    output.seek(0)
    print(output.read())
