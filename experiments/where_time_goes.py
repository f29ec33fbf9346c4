#!/usr/bin/env python3
"""Makes the figures of journal/where-the-time-goes.md.

    where_time_goes.py machine SECONDS   # on each machine, during a run: how its nodes spend their time
    where_time_goes.py floods FILE       # afterwards, from `floodwall bench --json FILE`: each phase of a block
"""

import json
import math
import os
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
MACHINE = ["user", "nice", "kernel", "idle", "disk", "interrupts", "network", "stolen"]
Flood = dict[str, float]
PHASES: dict[str, Callable[[Flood], float]] = {
    "until an ideal detector has proof": lambda it: it["ideal_ms"],
    "from then until a replica has it": lambda it: it["detect_ms"] - it["ideal_ms"],
    "from then until the last edge stops it": lambda it: it["block_ms"] - it["detect_ms"],
    "the last two together": lambda it: it["block_ms"] - it["ideal_ms"],
    "time to block": lambda it: it["block_ms"],
}


def spent() -> dict[str, Counter[str]]:
    """Seconds so far, of the machine and of each role's nodes."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    found = defaultdict(Counter, machine=Counter({name: int(it) / TICKS for name, it in zip(MACHINE, ticks, strict=False)}))
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            words = (process / "cmdline").read_text().split("\0")[:-1]
            if len(words) > 2 and "floodwall" in words[0] and words[1] in ("run", "sim"):
                role = found["routers" if words[1] == "sim" else words[-1].split("-")[0]]
                stat = (process / "stat").read_text().rsplit(")")[-1].split()
                queued = sum(int(it.read_text().split()[1]) for it in process.glob("task/*/schedstat"))
                role.update(user=int(stat[11]) / TICKS, kernel=int(stat[12]) / TICKS, queued=queued / 1e9)
    return found


def machine(seconds: str) -> None:
    before = spent()
    time.sleep(float(seconds))
    for name, after in spent().items():
        print(name, "cores:", *(f"{kind} {(it - before[name][kind]) / float(seconds):.2f}" for kind, it in after.items()))


def floods(file: str) -> None:
    times = ("ideal_ms", "detect_ms", "block_ms")
    blocked = [it for it in json.loads(Path(file).read_text())["floods"] if None not in map(it.get, times)]
    print(f"{len(blocked)} floods; milliseconds at 50%, 90%, 99% and the last")
    for name, length in PHASES.items():
        each = sorted(map(length, blocked))
        print(name, *(each[math.ceil(len(each) * part) - 1] for part in (0.5, 0.9, 0.99, 1)))
    for it in sorted(blocked, key=PHASES["time to block"])[-len(blocked) // 100 :]:
        print(it["kind"], "mimic" * it["imitates"], f"worth {it['worth']:.0f}:", *map(it.get, times))


if __name__ == "__main__":
    steps = {step.__name__: step for step in (machine, floods)}
    if len(sys.argv) != 3 or sys.argv[1] not in steps:
        sys.exit(__doc__)
    steps[sys.argv[1]](sys.argv[2])
