#!/usr/bin/env python3
"""command_times.py PROGRAM [ROWS=500000]: times each command that reads the plan or the history, on a running cluster.

A tenth of the rows are one customer's, and the rest are ten to a customer. Traffic goes to all of them until a minute is saved.
"""

import ipaddress
import os
import random
import resource
import sys
import time

sys.path[:0] = [os.path.dirname(os.path.abspath(__file__)) + "/../regressions/" + it for it in ("rigs", "ops")]
import load_rig
from ops_rig import Cluster, read, write

ROWS = int(sys.argv[2]) if len(sys.argv) > 2 else 500_000


def address(row: int, host: int = 0) -> ipaddress.IPv4Address:
    return ipaddress.IPv4Address((20 << 24) + 512 * row + host)


def customers(limit: str) -> str:
    rows = (f"{'big' if n % 10 == 0 else f'c{n // 11}'},{address(n)}/24,{limit}\n" for n in range(ROWS))
    return "customer,prefix,host_pps\n" + "".join(rows)


def processor_seconds() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def timed(cluster: Cluster, *command: str) -> None:
    began, used = time.monotonic(), processor_seconds()
    done = cluster.cli(*command)
    print(f"{time.monotonic() - began:6.2f} s, {processor_seconds() - used:5.2f} in the command: {' '.join(command)[:50]}",
          done.stderr.strip()[-150:] if done.returncode else "", flush=True)


with Cluster(customers("1M")) as cluster:
    records = [load_rig.record(str(address(int(ROWS * random.random() ** 3), 7))) for _ in range(200_000)]
    load_rig.Traffic(cluster, str(address(1, 1))).sources["usual"] = lambda tick: records[tick % 2000::2000]
    cluster.wait_saved(int(time.time()) // 60 * 60 + 60)
    owners, file = cluster.root + "/owners.csv", cluster.dir + "/customers.csv"
    write(owners, read(file) + "new,100.64.0.0/24,\n")
    for command in (["check"], ["status"], ["top"], ["explain", str(address(5, 7))], ["describe", "big"], ["customer", "show", "big"],
                    ["customer", "show", "c7"], ["rules"], ["plan"], ["plan", "show"], ["plan", "diff"], ["export", "--from", "1h"],
                    ["suggest", "--from", "2m"], ["preview"], ["report", "--from", "1h"], ["sync", owners, "--dry-run"], ["sync", owners],
                    ["plan", "pull"], ["backup", "-o", cluster.root + "/backup.tar"]):
        timed(cluster, *command)
    write(file, read(file).replace(",1M", ",2M"))
    timed(cluster, "reload")
    timed(cluster, "explain", str(address(5, 7)))
