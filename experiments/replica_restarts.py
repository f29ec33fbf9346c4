#!/usr/bin/env python3
"""Restarts, pauses and slows one shard's replicas under load, and times what a client gets.

usage: unshare -n replica_restarts.py FLOODWALL FOLDER RECORDS_A_SECOND

It needs root, and takes about four minutes. FOLDER is emptied first.
"""
import collections
import json
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request

binary, folder, rate = sys.argv[1:]
LOAD = ["--customers", "5500", "--addresses", "700000", "--rate", rate, "--routers", "60", "--formats", "ipfix",
        "--floods", "50", "--seconds", "260"]


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def get(node, path):
    """The HTTP code and the body. The code is 0 with no answer."""
    request = urllib.request.Request(nodes[node]["http"] + path, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, timeout=15) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except OSError:
        return 0, b""


def start(node):
    with open(f"{folder}/{node}.log", "a") as log:
        processes[node] = subprocess.Popen([binary, "run", f"{folder}/cluster", node], stdout=log, stderr=log)


def kill(node):
    processes[node].kill()
    processes[node].wait()


def restart(node, how):
    kill(node)
    if how == "wiped":
        shutil.rmtree(nodes[node]["data_dir"])
    start(node)
    began = time.time()
    while get(node, "/healthz")[0] != 200 and time.time() < began + 60:
        time.sleep(0.1)
    print(f"{node}, {how}: ready after {time.time() - began:.1f} s", flush=True)


def ask(controller, kind, path):
    """Asks twice a second for as long as the run lasts."""
    while phase:
        began, during = time.time(), phase
        code, body = get(controller, f"/api/v1/{path(int(began))}?by=protocol")
        if code == 503:
            print(f"  {during}: {kind}: {body.decode()}", flush=True)
        outcome = json.loads(body)["status"] if code == 200 else code
        answers[during, kind].append((time.time() - began, outcome))
        time.sleep(max(0, began + 0.5 - time.time()))


def until(second):
    time.sleep(max(0, origin + second - time.time()))


run("ip", "link", "set", "lo", "up")
shutil.rmtree(folder, ignore_errors=True)
run("mkdir", "-p", folder)
run(binary, "sim", "--write-customers", f"{folder}/customers.csv", *LOAD)
run(binary, "init", f"{folder}/cluster", "--customers", f"{folder}/customers.csv", "--shards", "1", "--collectors", "4",
    "--enforcers", "1")
nodes = {node["name"]: node for node in json.loads(run(binary, "nodes", f"{folder}/cluster", "--json"))}
token = run(binary, "token", f"{folder}/cluster").strip()
a, b, c = (name for name, node in nodes.items() if node["role"] == "aggregator")
processes, answers, phase = {}, collections.defaultdict(list), "warming up"
try:
    for name in nodes:
        start(name)
    time.sleep(5)
    processes["routers"] = subprocess.Popen([binary, "sim", f"{folder}/cluster", *LOAD], stdout=subprocess.DEVNULL)
    origin = time.time()
    until(10)
    for question in [
        ("controller-0", "latest", lambda now: "windows/latest"),
        ("controller-1", "a window 4 s old", lambda now: f"windows/{now - 4}"),
        ("controller-2", "the minute of 3 s ago", lambda now: f"minutes/{(now - 3) // 60 * 60}"),
    ]:
        threading.Thread(target=ask, args=question).start()
    until(20)
    phase = "no fault"
    until(150)
    phase = "restarts"
    restart(a, "on its own disk")
    until(170)
    restart(b, "wiped")
    until(190)
    phase = "one paused, one slow"
    processes[c].send_signal(signal.SIGSTOP)
    while time.time() < origin + 200:
        processes[a].send_signal(signal.SIGSTOP)
        time.sleep(0.08)
        processes[a].send_signal(signal.SIGCONT)
        time.sleep(0.02)
    processes[c].send_signal(signal.SIGCONT)
    until(215)
    phase = "no majority"
    kill(c)
    restart(b, "beside a dead sibling")
finally:
    phase = None
    for process in processes.values():
        process.kill()
for (during, kind), found in list(answers.items()):
    times = sorted(seconds for seconds, _ in found)
    outcomes = dict(collections.Counter(outcome for _, outcome in found))
    print(f"{during:21} {kind:22} p50 {times[len(times) // 2]:.2f} s, max {times[-1]:.2f} s, {outcomes}")
