#!/usr/bin/env python3
"""How long a shard takes to recover from a shortage of processor time, or from a site being cut off.

    unshare -n experiments/recovery.py BINARY starve|cut [COLLECTORS [RECORDS_A_SECOND]]

Run it as root. One shard takes a steady load for 110 s, and the fault lasts from second 20 to 40. The
replicas have the last three cores to themselves.

starve  The replicas may run for 8% of the time during the fault, and for 60% before and after it.
cut     A third of the collectors, a replica and a controller lose the others.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request

SECONDS, FAULT = 110, (20, 40)
PERIOD = 0.05
FAR_GROUP, NEAR_GROUP = 60001, 60002


def floodwall(*args, check=False, **options):
    return subprocess.run([binary, *map(str, args)], text=True, stdout=subprocess.PIPE, check=check, **options).stdout


def is_far(node):
    return node["role"] != "enforcer" and int(node["name"].rsplit("-", 1)[1]) % 3 == 2


def cut():
    with open(f"{folder}/floodwall.toml", "rb") as file:
        placed = tomllib.load(file)["node"]
    rules = ""
    for group, far in [(FAR_GROUP, False), (NEAR_GROUP, True)]:
        ports = ",".join(str(node["peer_port"]) for node in placed if "peer_port" in node and is_far(node) == far)
        rules += f"meta skgid {group} tcp dport {{ {ports} }} drop;"
    table = f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)


def counters(node):
    request = urllib.request.Request(node["http"] + "/metrics", headers={"Authorization": f"Bearer {token}"})
    lines = urllib.request.urlopen(request, timeout=20).read().decode().splitlines()
    values = dict(line.rsplit(" ", 1) for line in lines if line.startswith("floodwall_"))
    names = ["deltas", "shed_deltas", "duplicate_deltas", "windows_copied"]
    return {name: int(values[f"floodwall_aggregator_{name}_total"]) for name in names}


def cpu_seconds(process):
    with open(f"/proc/{process.pid}/stat") as file:
        return sum(map(int, file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def play(replicas):
    was_faulty, told, spent = False, 0, [cpu_seconds(replica) for replica in replicas]
    while (second := time.time() - start) < SECONDS:
        faulty = FAULT[0] <= second < FAULT[1]
        if fault == "cut" and faulty != was_faulty:
            cut() if faulty else subprocess.run(["nft", "delete table ip cut"], check=True)
        was_faulty = faulty
        share = 1 if fault == "cut" else 0.08 if faulty else 0.6
        time.sleep(PERIOD * share)
        for sent, pause in [(signal.SIGSTOP, PERIOD * (1 - share)), (signal.SIGCONT, 0)] if share < 1 else []:
            for replica in replicas:
                replica.send_signal(sent)
            time.sleep(pause)
        if second >= told + 5:
            told, before, spent = told + 5, spent, [cpu_seconds(replica) for replica in replicas]
            print(f"{told}:", "/".join(f"{(b - a) / 5:.2f}" for a, b in zip(before, spent)), end="  ", flush=True)
    print()


binary, fault, collectors, rate = sys.argv[1:] + ["12", "1500000"][len(sys.argv) - 3 :]
load = ["--preset", "tidy", "--seconds", SECONDS, "--rate", rate, "--routers", max(60, int(collectors))]
load += ["--customers", 1000, "--addresses", 300_000, "--floods", 200]
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[:-3])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with tempfile.TemporaryDirectory() as scratch:
    folder = f"{scratch}/cluster"
    floodwall("sim", *load, "--write-customers", f"{scratch}/customers.csv", check=True)
    floodwall("init", folder, "--customers", f"{scratch}/customers.csv", "--collectors", collectors, "--shards", 1)
    nodes, token = json.loads(floodwall("nodes", folder, "--json")), floodwall("token", folder).strip()
    running = {}
    try:
        for node in nodes:
            command, group = [binary, "run", folder, node["name"]], FAR_GROUP if is_far(node) else NEAR_GROUP
            running[node["name"]] = subprocess.Popen(command, group=group, stderr=subprocess.DEVNULL)
        replicas = [node for node in nodes if node["role"] == "aggregator"]
        for node, core in zip(replicas, cores[-3:]):
            os.sched_setaffinity(running[node["name"]].pid, [core])
        start = int(time.time()) + 10
        command = [binary, "bench", "--attach", folder, *load, "--start-at", start, "--json", f"{scratch}/report"]
        running["bench"] = subprocess.Popen(list(map(str, command)))
        print("the replicas' cores, by second:")
        play([running[node["name"]] for node in replicas])
        running["bench"].wait()
        for node in replicas:
            print(node["name"], counters(node))
        with open(f"{scratch}/report") as file:
            print("not complete at 4 s:", *(note.split()[1] for note in json.load(file)["counts"]["incomplete"]))
    finally:
        for process in running.values():
            process.kill()
            process.wait()
