#!/usr/bin/env python3
"""Starves one controller for a while under queries, and shows how it answers afterwards.

usage: unshare -n starved_controller.py FLOODWALL FOLDER SHARE

It needs root. FOLDER is emptied first. There are 400 enforcers and 1,000 rules whose floods end as the starving
begins. For 30 s the controller then runs for SHARE of each half second.
"""
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

binary, folder, share = sys.argv[1], sys.argv[2], float(sys.argv[3])
LOAD = ["--customers", "3000", "--addresses", "100000", "--rate", "100000", "--routers", "16", "--formats", "ipfix",
        "--limit-records", "100"]
STARVED = range(30, 60)


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def ask(path, outcomes):
    began = time.time()
    try:
        urllib.request.urlopen(urllib.request.Request(f"{base}/api/v1/{path}", headers=headers), timeout=4).read()
        outcomes.append(time.time() - began)
    except OSError:
        outcomes.append(None)


def cpu_seconds():
    return sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


run("ip", "link", "set", "lo", "up")
shutil.rmtree(folder, ignore_errors=True)
os.makedirs(folder)
cluster = f"{folder}/cluster"
run(binary, "sim", "--write-customers", f"{folder}/customers.csv", *LOAD)
run(binary, "init", cluster, "--customers", f"{folder}/customers.csv", "--shards", "2", "--enforcers", "400")
headers = {"Authorization": "Bearer " + run(binary, "token", cluster).strip()}
processes = [subprocess.Popen([binary, "up", cluster], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)]
try:
    next(line for line in processes[0].stdout if "ready" in line)
    threading.Thread(target=processes[0].stdout.read, daemon=True).start()
    base = next(node["http"] for node in json.loads(run(binary, "nodes", cluster, "--json"))
                if node["name"] == "controller-2")
    children = run("pgrep", "-P", str(processes[0].pid)).split()
    pid = next(int(child) for child in children if "controller-2" in Path(f"/proc/{child}/cmdline").read_text())
    floods = ["--floods", "1000", "--floods-within", "10", "--seconds", str(STARVED.start)]
    processes.append(subprocess.Popen([binary, "sim", cluster, *LOAD, *floods], stdout=subprocess.DEVNULL))
    first, outcomes, used = int(time.time()) + 1, [], cpu_seconds()
    for half in range(2 * 130):
        second, epoch = half // 2, first + half // 2
        time.sleep(max(0, first + half / 2 - time.time()))
        for path in ["windows/latest", f"windows/{epoch - 5}?limit=0", f"minutes/{epoch // 60 * 60}", "rules"]:
            threading.Thread(target=ask, args=(path, outcomes), daemon=True).start()
        if second in STARVED:
            os.kill(pid, signal.SIGSTOP)
            time.sleep((1 - share) / 2)
            os.kill(pid, signal.SIGCONT)
        if half % 20 == 19:
            took, cores = sorted(filter(None, outcomes)) or [0], (cpu_seconds() - used) / 10
            print(f"to {second + 1:3} s{' starved' if second in STARVED else '':8} {cores:.2f} cores, "
                  f"{outcomes.count(None)} of {len(outcomes)} failed, slowest {took[-1]:.2f} s", flush=True)
            outcomes.clear()
            used = cpu_seconds()
finally:
    for process in processes:
        process.terminate()
