#!/usr/bin/env python3
"""Starts a replica on its minutes file with one bit flipped, over and over, and counts the starts that it needs.

usage: unshare -n flipped_bits.py FLOODWALL FOLDER FLIPS

It needs root. FOLDER is emptied first. Only bytes that hold something are flipped, which is harsher than chance.
"""
import collections
import json
import pathlib
import random
import shutil
import subprocess
import sys
import time
import urllib.request

binary, folder, flips = sys.argv[1], pathlib.Path(sys.argv[2]), int(sys.argv[3])
cluster, REPLICA, MOST_STARTS = folder / "cluster", "aggregator-0-0", 4


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def start(node):
    processes[node] = subprocess.Popen([binary, "run", cluster, node], stderr=subprocess.DEVNULL)


def saved_minutes():
    try:
        with urllib.request.urlopen(nodes[REPLICA]["http"] + "/metrics", timeout=1) as answer:
            lines = answer.read().decode().splitlines()
        return sum(int(line.split()[1]) for line in lines if line.startswith("floodwall_archive_saved_minutes"))
    except OSError:
        return 0


def outcome():
    for starts in range(1, MOST_STARTS + 1):
        start(REPLICA)
        give_up = time.time() + 10
        while processes[REPLICA].poll() is None:
            if saved_minutes() >= 2:
                return f"has its minutes at start {starts}"
            if time.time() > give_up:
                return "runs without its minutes"
            time.sleep(0.02)
    return "crashes at every start"


run("ip", "link", "set", "lo", "up")
shutil.rmtree(folder, ignore_errors=True)
folder.mkdir(parents=True)
(folder / "customers.csv").write_text("customer,prefix\nacme,198.18.0.0/16\n")
run(binary, "init", cluster, "--customers", folder / "customers.csv", "--shards", "1", "--collectors", "1")
nodes = {node["name"]: node for node in json.loads(run(binary, "nodes", cluster, "--json"))}
data, processes, outcomes = pathlib.Path(nodes[REPLICA]["data_dir"]), {}, collections.Counter()
try:
    for name in nodes:
        start(name)
    while saved_minutes() < 2:
        time.sleep(1)
    processes[REPLICA].terminate()
    processes[REPLICA].wait()
    sound = (data / "minutes.redb").read_bytes()
    places = [at for at in range(len(sound)) if set(sound[at & ~15:(at | 15) + 1]) - {0, 255}]
    random.seed(1)
    for _ in range(flips):
        shutil.rmtree(data)
        data.mkdir()
        flipped = bytearray(sound)
        flipped[random.choice(places)] ^= 1 << random.randrange(8)
        (data / "minutes.redb").write_bytes(flipped)
        outcomes[outcome()] += 1
        processes[REPLICA].kill()
        processes[REPLICA].wait()
finally:
    for process in processes.values():
        process.kill()
print(dict(outcomes))
