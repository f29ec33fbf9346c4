#!/usr/bin/env python3
"""Asks for every row of each second, 4 s after its end, as a script that follows the windows does.

usage: unshare -n breakdown_latency.py FLOODWALL FOLDER SECONDS [STEP]

It needs root. FOLDER is emptied first. The load has the carrier's 50,000 prefixes and a sixth of its records.
With a STEP of 2 it skips every other second, so that none has been loaded ahead.
"""
import collections
import json
import shutil
import subprocess
import sys
import time
import urllib.request

binary, folder, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3])
step = int(sys.argv[4]) if len(sys.argv) > 4 else 1
LOAD = ["--customers", "22000", "--addresses", "2000000", "--rate", "2000000", "--routers", "40", "--formats", "ipfix",
        "--floods", "50", "--seconds", str(seconds + 30)]


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


run("ip", "link", "set", "lo", "up")
shutil.rmtree(folder, ignore_errors=True)
run("mkdir", "-p", folder)
run(binary, "sim", "--write-customers", f"{folder}/customers.csv", *LOAD)
run(binary, "init", f"{folder}/cluster", "--customers", f"{folder}/customers.csv", "--shards", "4", "--collectors", "4")
headers = {"Authorization": "Bearer " + run(binary, "token", f"{folder}/cluster").strip()}
base = next(node["http"] for node in json.loads(run(binary, "nodes", f"{folder}/cluster", "--json"))
            if node["role"] == "controller")
quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
processes, took = [subprocess.Popen([binary, "up", f"{folder}/cluster"], **quiet)], collections.defaultdict(list)
try:
    time.sleep(5)
    processes.append(subprocess.Popen([binary, "sim", f"{folder}/cluster", *LOAD], **quiet))
    first = int(time.time()) + 12
    for epoch in range(first, first + seconds, step):
        time.sleep(max(0, epoch + 5 - time.time()))
        for by in ["protocol", "customer", "prefix", "subnet", "host"]:
            began = time.time()
            request = urllib.request.Request(f"{base}/api/v1/windows/{epoch}?by={by}&limit=0", headers=headers)
            size = len(urllib.request.urlopen(request).read())
            took[by].append((1000 * (time.time() - began), size))
finally:
    for process in processes:
        process.terminate()
for by, found in took.items():
    found.sort()
    (median, size), (tail, _) = found[len(found) // 2], found[len(found) * 9 // 10]
    print(f"{by:9} p50 {median:.0f} ms, p90 {tail:.0f} ms, max {found[-1][0]:.0f} ms, {size // 1000} kB")
