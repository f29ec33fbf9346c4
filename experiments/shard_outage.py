#!/usr/bin/env python3
"""Stops all three replicas of a shard under load, and shows what the collectors keep and which minutes are saved.

usage: unshare -n shard_outage.py FLOODWALL FOLDER RECORDS_A_SECOND SECONDS_DOWN

It needs root. FOLDER is emptied first.
"""
import json
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

binary, folder, rate, down = sys.argv[1:]
LOAD = ["--customers", "5500", "--addresses", "700000", "--rate", rate, "--routers", "30", "--formats", "ipfix",
        "--floods", "0", "--seconds", "3600"]


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def get(node, path):
    request = urllib.request.Request(nodes[node]["http"] + path, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, timeout=15) as answer:
            return answer.read().decode()
    except OSError:
        return "{}"


def start(node):
    with open(f"{folder}/{node}.log", "a") as log:
        processes[node] = subprocess.Popen([binary, "run", f"{folder}/cluster", node], stdout=log, stderr=log)


def watch(phase, seconds):
    time.sleep(seconds)
    metrics = dict(re.findall(r"^floodwall_collector_(\w+) (\d+)", get("collector-0", "/metrics"), re.MULTILINE))
    sizes = {name: int(metrics.get(name, 0)) >> 20 for name in ["delta_bytes_total", "shelved_bytes", "spooled_bytes"]}
    resident = {name: int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{processes[name].pid}/status").read_text())[1]) >> 10
                for name in ["collector-0", replicas[0]] if processes[name].poll() is None}
    print(f"{phase}: MiB {sizes}, resident {resident}, abandoned {metrics.get('abandoned_deltas_total')}", flush=True)


run("ip", "link", "set", "lo", "up")
shutil.rmtree(folder, ignore_errors=True)
Path(folder).mkdir(parents=True)
run(binary, "sim", "--write-customers", f"{folder}/customers.csv", *LOAD)
run(binary, "init", f"{folder}/cluster", "--customers", f"{folder}/customers.csv", "--shards", "1", "--collectors", "1",
    "--enforcers", "1")
nodes = {node["name"]: node for node in json.loads(run(binary, "nodes", f"{folder}/cluster", "--json"))}
token = run(binary, "token", f"{folder}/cluster").strip()
replicas = [name for name, node in nodes.items() if node["role"] == "aggregator"]
processes = {}
try:
    for name in nodes:
        start(name)
    time.sleep(8)
    processes["routers"] = subprocess.Popen([binary, "sim", f"{folder}/cluster", *LOAD], stdout=subprocess.DEVNULL)
    first = (int(time.time()) + 8) // 60 * 60 + 60
    watch("no fault", first + 55 - time.time())
    for name in replicas:
        processes[name].kill()
        processes[name].wait()
    for _ in range(3):
        watch("down", int(down) / 3)
    for name in replicas:
        start(name)
    back = time.time()
    waiting = list(range(first, int(back) - 60, 60))
    while waiting and time.time() < back + 60 + int(down):
        watch(f"{time.time() + 10 - back:.0f} s after", 10)
        while waiting and (minute := json.loads(get("controller-0", f"/api/v1/minutes/{waiting[0]}?by=protocol"))).get("saved"):
            reasons = {it["reason"] for it in minute["missing"]}
            print(f"  minute {(waiting.pop(0) - first) // 60}:", minute["status"], minute["total"]["records"], *reasons)
    print(len(waiting), "minutes are not saved")
finally:
    for process in processes.values():
        process.kill()
