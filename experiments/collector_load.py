#!/usr/bin/env python3
"""What the smallest cluster costs under a steady load, node by node, and how much of the load it loses.

    unshare -n experiments/collector_load.py BINARY BLAST FORMAT RECORDS_A_SECOND [options]

Run it as root. BLAST is the generator with which the other tools are measured (docs/performance.md). The
cluster has one /11 with a limit of 20 M packets a second for each host. Loss covers the whole run from the
first datagram; CPU time leaves out the warm-up.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

CUSTOMERS = """customer,prefix,host_pps,host_bps,subnet_pps,subnet_bps,prefix_pps,prefix_bps
acme,10.0.0.0/11,20M,9000G,400M,90000G,400G,9000000G
"""
VICTIM = "10.9.9.9"

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name in ("binary", "blast", "format", "rate"):
    parser.add_argument(name)
parser.add_argument("--cores", default="0-2", help="of the cluster")
parser.add_argument("--collector-cores", help="if it is to have its own")
parser.add_argument("--first-sender-core", type=int, default=8)
parser.add_argument("--senders", type=int, default=1)
parser.add_argument("--routers", type=int, default=7)
parser.add_argument("--warm", type=int, default=4)
parser.add_argument("--seconds", type=int, default=8)
parser.add_argument("--flood", type=int, help="records a second to one host, from the end of the warm-up")
args = parser.parse_args()


def floodwall(*words):
    return subprocess.check_output([args.binary, *words], text=True).strip()


def get(url):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()


def wait_until_ready():
    for _ in range(300):
        with contextlib.suppress(OSError):
            return [get(node["http"] + "/healthz") for node in nodes]
        time.sleep(0.1)
    raise SystemExit("the cluster did not start")


def cpu_seconds():
    """By role. The clock's number is that of a process's CPU time, as clock_getcpuclockid gives it."""
    spent = {}
    for node in nodes:
        spent[node["role"]] = spent.get(node["role"], 0) + time.clock_gettime(~node["process"].pid << 3 | 2)
    return spent


def threads_ms() -> dict[str, float]:
    """The CPU time of each of the collector's threads, by its name and number."""
    spent = {}
    for task in Path(f"/proc/{collector['process'].pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().strip()
            spent[f"{name} {task.name}"] = int((task / "schedstat").read_text().split()[0]) / 1e6
    return spent


def measure():
    senders = f"{args.first_sender_core}-{args.first_sender_core + args.senders - 1}"
    command = ["taskset", "-c", senders, args.blast, "--to", collector["flows"], "--format", args.format]
    command += ["--rate", args.rate, "--secs", str(args.warm + args.seconds), "--threads", str(args.senders)]
    command += ["--sources", str(max(args.routers, args.senders))]
    command += ["--flood", f"{VICTIM},{args.flood},{args.warm}"] if args.flood else []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as blast:
        blast.stdout.readline()
        time.sleep(args.warm)
        began, before, threads_before = time.time(), cpu_seconds(), threads_ms()
        *onsets, sent = map(json.loads, blast.stdout)
        ended, after, threads_after = time.time(), cpu_seconds(), threads_ms()
    time.sleep(0.8)

    rate = sent["records"] / sent["secs"]
    ms = {role: (after[role] - before[role]) / (ended - began) * 1000 for role in after}
    metrics = get(collector["http"] + "/metrics")
    counted = sum(map(float, re.findall(r"^floodwall_exporter_records_total\S* (\S+)", metrics, re.MULTILINE)))
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{collector['process'].pid}/status").read_text())[1])
    print(f"{args.format} {rate / 1e6:.1f}M/s lost {1 - counted / sent['records']:.2%} ms/s", end=" ")
    print(*(f"{role[:3]} {value:.1f}" for role, value in ms.items()), end=" ")
    print(f"{counted / sent['secs'] / sum(ms.values()) / 1000:.2f}M/CPU-s {peak >> 10}MiB", end=" threads ")
    threads = {name: (spent - threads_before.get(name, 0)) / (ended - began) for name, spent in threads_after.items()}
    print(*(f"{name[:3]} {spent:.0f}" for name, spent in threads.items() if spent >= 20))
    for onset in onsets:
        api = next(node["http"] for node in nodes if node["role"] == "controller") + "/api/v1"
        rules = [rule for rule in json.loads(get(api + "/rules"))["rules"] if rule["target"] == VICTIM + "/32"]
        window = json.loads(get(f"{api}/windows/{int(ended) - 4}?by=protocol"))
        print("blocked after", [rule["installed_at"] - onset["onset_ms"] for rule in rules], "ms;", window["status"])


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch, contextlib.ExitStack() as running:
    folder, customers = f"{scratch}/cluster", Path(scratch, "customers.csv")
    customers.write_text(CUSTOMERS)
    floodwall("init", folder, "--customers", customers, "--collectors", "1", "--shards", "1", "--enforcers", "1")
    nodes, token = json.loads(floodwall("nodes", folder, "--json")), floodwall("token", folder)
    collector = next(node for node in nodes if node["role"] == "collector")
    for node in nodes:
        cores = (node is collector and args.collector_cores) or args.cores
        command = ["taskset", "-c", cores, args.binary, "run", folder, node["name"]]
        node["process"] = running.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        running.callback(node["process"].kill)
    wait_until_ready()
    measure()
