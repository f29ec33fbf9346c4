#!/usr/bin/env python3
"""Stops and starves replicas and controllers under load, and says each time whether all nodes are alive and connected 10 s later.

usage: long_stops.py PROGRAM SEED
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

program, seed = sys.argv[1:]
random.seed(seed)
load = ["--preset", "carrier", "--scale", "0.03", "--seconds", "300", "--seed", seed]
bench = subprocess.Popen([program, "bench", *load], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
next(line for line in bench.stderr if line.startswith("Playing"))
children = subprocess.check_output(["pgrep", "-P", str(bench.pid)], text=True).split()
commands = {int(pid): Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in children}
pids = {command[3]: pid for pid, command in commands.items()}
nodes = json.loads(subprocess.check_output([program, "nodes", next(iter(commands.values()))[2], "--json"]))
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
replicas, controllers = ([name for name in sorted(pids) if name.startswith(role)] for role in ("aggregator", "controller"))


def peers():
    texts = {node["name"]: opener.open(node["http"] + "/metrics", timeout=10).read().decode() for node in nodes}
    return {name: re.search(r"^floodwall_peers_connected (\d+)", text, re.MULTILINE)[1] for name, text in texts.items()}


def starve(names, seconds, stops):
    """Lets the nodes run for a millisecond at a time, between stops whose lengths lie in a range."""
    end = time.time() + seconds
    while time.time() < end:
        for sent, wait in (signal.SIGSTOP, random.uniform(*stops)), (signal.SIGCONT, 0.001):
            for name in names:
                os.kill(pids[name], sent)
            time.sleep(wait)


try:
    time.sleep(15)
    before = peers()
    for names, seconds, stops in [
        (replicas[:1], 1, (39, 45)),
        (replicas, 1, (39, 45)),
        (replicas, 40, (0.05, 0.3)),
        ([random.choice(controllers)], 40, (0.1, 4)),
        (controllers, 40, (0.1, 4)),
    ]:
        starve(names, seconds, stops)
        time.sleep(10)
        print(names, stops, "lack peers:", {name: count for name, count in peers().items() if count != before[name]}, flush=True)
finally:
    bench.terminate()
    bench.wait()
