#!/usr/bin/env python3
"""Asks one controller for windows and minutes while the way to it is narrow, and for 20 s almost shut.

usage: unshare -n narrow_link.py FLOODWALL FOLDER MBIT

It needs root and `tc`. FOLDER is emptied first. The answers need about 40 Mbit/s from the second minute on.
"""
import json
import os
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

binary, folder, mbit = sys.argv[1], sys.argv[2], float(sys.argv[3])
LOAD = ["--customers", "22000", "--addresses", "1000000", "--rate", "300000", "--routers", "16", "--formats", "ipfix",
        "--limit-records", "100"]
STARVED = range(90, 110)


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def ask(path, outcomes):
    began = time.time()
    try:
        urllib.request.urlopen(urllib.request.Request(f"{base}/api/v1/{path}", headers=headers), timeout=4).read()
        outcomes.append(time.time() - began)
    except OSError:
        outcomes.append(None)


def megabits():
    return int(run("tc", "-s", "class", "show", "dev", "lo").split("Sent")[1].split()[0]) * 8 / 1e6


run("ip", "link", "set", "lo", "up")
shutil.rmtree(folder, ignore_errors=True)
os.makedirs(folder)
cluster = f"{folder}/cluster"
run(binary, "sim", "--write-customers", f"{folder}/customers.csv", *LOAD)
run(binary, "init", cluster, "--customers", f"{folder}/customers.csv", "--shards", "2", "--enforcers", "2")
headers = {"Authorization": "Bearer " + run(binary, "token", cluster).strip()}
processes = [subprocess.Popen([binary, "up", cluster], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)]
try:
    next(line for line in processes[0].stdout if "ready" in line)
    threading.Thread(target=processes[0].stdout.read, daemon=True).start()
    base = next(node["http"] for node in json.loads(run(binary, "nodes", cluster, "--json"))
                if node["name"] == "controller-2")
    children = run("pgrep", "-P", str(processes[0].pid)).split()
    pid = next(int(child) for child in children if "controller-2" in Path(f"/proc/{child}/cmdline").read_text())
    addresses = [line.split()[3] for line in run("ss", "-ltnp").splitlines() if f"pid={pid}," in line]
    port = next(address.split(":")[-1] for address in addresses if address not in base)
    run("ip", "link", "set", "lo", "mtu", "9000")
    run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", f"{mbit}mbit")
    run("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "pfifo", "limit", "20")
    run("tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32",
        "match", "ip", "dport", port, "0xffff", "flowid", "1:1")
    floods = ["--floods", "10", "--seconds", "180"]
    processes.append(subprocess.Popen([binary, "sim", cluster, *LOAD, *floods], stdout=subprocess.DEVNULL))
    first, outcomes, used = int(time.time()) + 1, [], megabits()
    for half in range(2 * 170):
        second, epoch = half // 2, first + half // 2
        time.sleep(max(0, first + half / 2 - time.time()))
        past = range(first // 60 * 60, epoch - 70, 60) if half % 4 == 0 else []
        for path in [f"windows/{epoch - 5}", *(f"minutes/{start}" for start in [*past, epoch // 60 * 60])]:
            threading.Thread(target=ask, args=(path, outcomes), daemon=True).start()
        if half in (2 * STARVED.start, 2 * STARVED.stop):
            limit = 3 if second in STARVED else mbit
            run("tc", "class", "change", "dev", "lo", "classid", "1:1", "htb", "rate", f"{limit}mbit")
        if half % 20 == 19:
            took, rate = sorted(filter(None, outcomes)) or [0], (megabits() - used) / 10
            print(f"to {second + 1:3} s{' starved' if second in STARVED else '':8} {rate:.0f} Mbit/s, "
                  f"{outcomes.count(None)} of {len(outcomes)} failed, slowest {took[-1]:.2f} s", flush=True)
            outcomes.clear()
            used = megabits()
finally:
    for process in processes:
        process.terminate()
