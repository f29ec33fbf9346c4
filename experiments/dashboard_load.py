#!/usr/bin/env python3
"""Plays open dashboards at one controller, and prints each request's latency.

usage: dashboard_load.py HOST:PORT TOKEN DASHBOARDS SECONDS

Each dashboard asks for every path once a second, starting at its own moment of the second.
"""
import http.client
import sys
import threading
import time

PATHS = [
    "windows/latest?by=customer&limit=20",
    "windows/latest?by=prefix&limit=20",
    "windows/latest?by=protocol",
    "rules",
    "status",
]
WARM_UP_SECONDS = 2

address, token, dashboards, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
latencies = {path: [] for path in PATHS}
failures = []
start = time.monotonic()


def dashboard(phase):
    connection = http.client.HTTPConnection(address)
    for second in range(WARM_UP_SECONDS + seconds):
        time.sleep(max(0, start + second + phase - time.monotonic()))
        for path in PATHS:
            asked = time.monotonic()
            connection.request("GET", "/api/v1/" + path, headers={"Authorization": "Bearer " + token})
            answer = connection.getresponse()
            answer.read()
            if answer.status != 200:
                failures.append(answer.status)
            if second >= WARM_UP_SECONDS:
                latencies[path].append(1000 * (time.monotonic() - asked))


threads = [threading.Thread(target=dashboard, args=(n / dashboards,)) for n in range(dashboards)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
for path, times in latencies.items():
    times.sort()
    print(f"{path:38} p50 {times[len(times) // 2]:6.1f}  p99 {times[len(times) * 99 // 100]:6.1f}  max {times[-1]:6.1f} ms")
print(f"{len(failures)} failures")
