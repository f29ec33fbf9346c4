#!/usr/bin/env python3
"""Starts a cluster that has two enforcers, plays floods, fails controllers, and checks the record of each attack.

usage: attack_records.py BINARY DIR FLOODS

Every host's limit must be 200,000 packets a second. The simulated routers report to enforcer-0. This script reports a
known amount to enforcer-1, which the record must hold exactly. The leader is killed in mid-flood and comes back with an
empty disk, and then another controller is paused for four seconds.
"""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

binary, folder, floods = sys.argv[1], sys.argv[2], int(sys.argv[3])
FLOOD_SECONDS, FLOOD_PPS, REPORTS = 40, 600_000, 25
SCENARIO = f"""seconds = 180
[routers]
count = 16
records_per_second = 30_000
[[flood]]
count = {floods}
start = 8
start_within = 2
seconds = {FLOOD_SECONDS}
times_limit = 3
vectors = ["ntp"]
"""


def floodwall(command, *options):
    return subprocess.check_output([binary, command, folder, *options], text=True)


nodes = {node["name"]: node for node in json.loads(floodwall("nodes", "--json"))}
headers = {"Authorization": "Bearer " + floodwall("token").strip()}


def ask(name, path, body=None):
    request = urllib.request.Request(f"{nodes[name]['http']}/api/v1/{path}", body and json.dumps(body).encode(), headers)
    return json.loads(urllib.request.urlopen(request, timeout=10).read() or "null")


def start(name):
    return subprocess.Popen([binary, "run", folder, name], stderr=subprocess.DEVNULL)


def wait_for(probe):
    while True:
        try:
            if found := probe():
                return found
        except OSError:
            pass
        time.sleep(0.2)


running = {name: start(name) for name in nodes}
try:
    leader = wait_for(lambda: all(node["ready"] for node in ask("controller-0", "status")["nodes"]) and ask("controller-0", "status")["leader"])
    paused, steady = (name for name in nodes if name.startswith("controller") and name != leader)
    began = int(time.time())
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(SCENARIO)
        scenario.flush()
        running["sim"] = subprocess.Popen([binary, "sim", folder, "--scenario", scenario.name], stdout=subprocess.DEVNULL)
        filters = wait_for(lambda: (found := ask("enforcer-1", "filters")["filters"])[floods - 1:] and found)
    time.sleep(2)
    for second in range(REPORTS):
        ask("enforcer-1", "drops", {"drops": [{"target": one["target"], "packets": 1000, "bytes": 99_000} for one in filters]})
        if second == 3:
            running[leader].kill()
            running[leader].wait()
            shutil.rmtree(os.path.join(folder, nodes[leader]["data_dir"]))
        elif second == 8:
            running[leader] = start(leader)
        elif second in (18, 22):
            running[paused].send_signal(signal.SIGSTOP if second == 18 else signal.SIGCONT)
        time.sleep(1)
    wait_for(lambda: not ask(steady, "rules")["rules"])
    time.sleep(45)
    for name, others in ((steady, ()), (leader, (steady, paused))):
        for other in others:
            running[other].kill()
        asked = time.monotonic()
        listed = ask(name, f"attacks?from={began}&limit=1000")["attacks"]
        searched = time.monotonic()
        records = [ask(name, "attacks/" + attack["id"]) for attack in listed]
        each = (time.monotonic() - searched) / len(records)
        exact = sum(any(edge["name"] == "enforcer-1" and edge["dropped"]["packets"] == 1000 * REPORTS for edge in one["edges"]) for one in records)
        gaps = sum(point["dropped"] is None for one in records for point in one["curve"][5:-3])
        print(f"{name}, {'alone after its wipe' if others else 'with the others'}: {len(records)} of {floods} attacks, {exact} with the exact drops, {gaps} unknown seconds")
        print(f"  a search took {1000 * (searched - asked):.0f} ms, and a record {1000 * each:.1f} ms; {sum(one['totals']['complete'] for one in records)} complete")
        for label, truth, figure in (
            ("peak", FLOOD_PPS, lambda totals: totals["peak"]["packets"]),
            ("volume", FLOOD_PPS * FLOOD_SECONDS, lambda totals: totals["volume"]["packets"]),
            ("duration", FLOOD_SECONDS, lambda totals: totals["flood_seconds"]),
        ):
            ratios = sorted(figure(one["totals"]) / truth for one in records)
            print(f"  {label}: {ratios[0]:.2f} to {ratios[-1]:.2f} of the flood's, median {ratios[len(ratios) // 2]:.2f}")
finally:
    for process in running.values():
        process.kill()
