#!/usr/bin/env python3
"""Plays one load at each of several builds in turn, and prints a line for each, with its wrong answers.

    experiments/time_builds.py PLAYER 'OPTIONS OF BENCH' BUILD...
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from final_figures import spread


def main():
    player, options, *builds = sys.argv[1:]
    for build in builds:
        began = time.monotonic()
        with tempfile.NamedTemporaryFile("r") as result:
            command = [player, "bench", *options.split(), "--binary", Path(build).resolve(), "--json", result.name]
            run = subprocess.run(command, check=False, capture_output=True, text=True)
            text = result.read()
        if not text:
            print(f"{Path(build).name}: no result: {run.stderr.strip()[-200:]}")
            continue
        report = json.loads(text)
        cost, counts, wrong = report["cost"], report["counts"], report["wrong"]
        cores = "+".join(f"{cost['roles'][role]['cores']:.2f}" for role in ("collector", "aggregator", "controller", "enforcer"))
        print(
            f"{Path(build).name}: {cost['records_per_cpu_second'] / 1e6:.3f} M/CPU-s ({cores}), block {spread(report['block_ms'])},",
            f"{cost['proportional_mib'] or 0:.0f} MiB, windows {counts['complete_windows']}/{counts['windows']},",
            f"breakdown {spread(report['random_breakdown_ms'])}, generator {cost['own_cores']:.1f},",
            f"{time.monotonic() - began:.0f} s, " + (f"FAIL {len(wrong)}" if wrong else "PASS"),
        )
        for line in wrong[:2]:
            print(f"  {line[:200]}")


if __name__ == "__main__":
    main()
