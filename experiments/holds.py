#!/usr/bin/env python3
"""Runs a fifth of the carrier with nodes held to half of their processor time, and sums each run up in a few lines.

usage: holds.py PROGRAM ROLE:SEED[:PART]...

ROLE is aggregator or collector, or free for a run with no hold. The runs go side by side, and each needs six cores.
"""

import collections
import json
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The seconds in which the ration is measured, those of the hold, and those in which all should be normal again.
PHASES = [(17, 20), (22, 40), (52, 59)]


def worked(bench, role):
    """The mean processor time of a role's nodes so far, in milliseconds."""
    pids = subprocess.check_output(["pgrep", "-P", str(bench.pid), "-f", f" {role}-"], text=True).split()
    stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return 10 * sum(int(stat[13]) + int(stat[14]) for stat in stats) / len(stats)


def use_by_phase(bench):
    start, use = time.time(), collections.defaultdict(list)
    for begin, end in PHASES:
        times = []
        for second in begin, end:
            time.sleep(max(0, start + second - time.time()))
            times.append({role: worked(bench, role) for role in ("aggregator", "collector")})
        for role, before in times[0].items():
            use[role].append(round((times[1][role] - before) / (end - begin)))
    return use


def run(load):
    role, seed, part = [*load.split(":"), "0.5"][:3]
    hold = [] if role == "free" else [f"--hold-{role}s", part]
    with tempfile.NamedTemporaryFile() as result:
        command = [sys.argv[1], "bench", "--preset", "carrier", "--scale", "0.2", "--seed", seed, "--json", result.name]
        bench = subprocess.Popen(command + hold, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        next(line for line in bench.stderr if line.startswith("Playing"))
        use = use_by_phase(bench)
        bench.communicate()
        report = json.load(result)
    first = min(flood["onset"] for flood in report["floods"])
    blocked = sorted((flood for flood in report["floods"] if flood["block_ms"]), key=lambda flood: flood["block_ms"])

    def times(begin, end):
        own = [flood["block_ms"] for flood in blocked if begin <= (flood["onset"] - first) / 1000 < end]
        return f"{own[len(own) // 2]}/{own[len(own) * 99 // 100]}/{own[-1]}"

    counts, filters = report["counts"], report["filters"]
    slowest = [f"{it['kind']}@{(it['onset'] - first) / 1000:.1f}:{it['detect_ms']}/{it['block_ms']}" for it in blocked[-5:]]
    wrong = collections.Counter(re.sub(r"(the flood on )?[0-9a-f:.]*\d[0-9a-f:./]*", "", it) for it in report["wrong"])
    return (
        f"{load} ms/s {use.get(role) or dict(use)} all {times(0, 60)} held {times(20, 40)} after {times(40, 60)}\n"
        f" {' '.join(slowest)}\n"
        f" windows {counts['complete_windows']}+{counts['completed_later']}/{counts['windows']}"
        f" unanswered {len(counts['unanswered'])} collateral {filters['collateral']:.3f}"
        f" leak {(filters['leak_ms'] or {}).get('max')} wrong {dict(wrong)}"
    )


with ThreadPoolExecutor(len(sys.argv)) as pool:
    print("\n".join(pool.map(run, sys.argv[2:])))
