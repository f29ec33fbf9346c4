#!/usr/bin/env python3
"""Plays the tier-1 on separate machines in six sites. See journal/tier-1.md.

    tier1_on_machines.py PROGRAM DIR prepare ADDRESS...    # then copy DIR to every machine
    tier1_on_machines.py PROGRAM DIR clock N               # on each machine at once, as root: take the first one's time
    tier1_on_machines.py PROGRAM DIR up N DATA &           # on each machine
    tier1_on_machines.py PROGRAM DIR play N START FILE     # on each machine, with a Unix second a little way off
    tier1_on_machines.py PROGRAM DIR wipe N DATA START &   # on each machine of the site to lose, which you also cut off meanwhile
    tier1_on_machines.py PROGRAM DIR outage SITE START     # prints the judge's file for that loss
    PROGRAM bench --judge FILE... --outages OUTAGES        # afterwards, anywhere

N is a machine's place among the addresses, from 0. The first machine watches from site 1, and has the edge that is polled.
Then sites 0, 2 and 4 each have CORE machines for a controller and a replica of every shard. The rest are dealt to the six
sites in order, and share the collectors, their routers and the other edges. SCALE and LOAD change the load.
"""

import json
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from carrier_on_machines import addresses_in, clock

SCALE, CORE, SITES = float(os.environ.get("SCALE", "1")), int(os.environ.get("CORE", "4")), 6
LOAD = ["--preset", "tier-1", "--scale", str(SCALE), *os.environ.get("LOAD", "").split()]
PAIRS, SHARDS, ENFORCERS = (math.ceil(count * SCALE) for count in (100, 7, 2000))
LOST_SECONDS = (120, 140)


@dataclass
class Machine:
    site: int
    collectors: range = range(0)
    edges: range = range(0)
    replicas: int = 0
    has_controller: bool = False


def share(count: int, place: int, places: int) -> range:
    return range(count * place // places, count * (place + 1) // places)


def layout(count: int) -> list[Machine]:
    """Collectors stay in pairs, since a router's two must be on its own machine."""
    machines = [Machine(1, edges=range(1))]
    for site in (0, 2, 4):
        machines += [Machine(site, replicas=len(share(SHARDS, n, CORE)), has_controller=n == 0) for n in range(CORE)]
    outer = count - len(machines)
    for n in range(outer):
        pairs, edges = share(PAIRS, n, outer), share(ENFORCERS - 1, n, outer)
        collectors = range(2 * pairs.start, 2 * pairs.stop)
        machines.append(Machine(n * SITES // outer, collectors, range(edges.start + 1, edges.stop + 1)))
    return machines


def prepare(program: str, folder: Path, *addresses: str) -> None:
    hosts = [
        f'[[host]]\naddress = "{address}"\nsite = "site-{it.site}"\ncontroller = {json.dumps(it.has_controller)}\n'
        f"aggregators = {it.replicas}\ncollectors = {len(it.collectors)}\nenforcers = {len(it.edges)}\n"
        for address, it in zip(addresses, layout(len(addresses)), strict=True)
    ]
    folder.mkdir(parents=True)
    (folder / "addresses").write_text(" ".join(addresses))
    (folder / "hosts.toml").write_text('exporters = ["127.0.0.0/8"]\n' + "".join(hosts))
    subprocess.run([program, "sim", *LOAD, "--write-customers", folder / "customers.csv"], check=True)
    files = ["--customers", folder / "customers.csv", "--inventory", folder / "hosts.toml"]
    subprocess.run([program, "init", folder / "cluster", *files, "--shards", str(SHARDS)], check=True)


def up(program: str, folder: Path, machine: str, data: str) -> None:
    if not Path(data).exists():
        shutil.copytree(folder / "cluster/hosts" / addresses_in(folder)[int(machine)], data)
        os.sync()
    Path(f"{data}.pid").write_text(str(os.getpid()))
    os.execv(program, [program, "up", data])


def play(program: str, folder: Path, machine: str, start: str, saved: str) -> None:
    own = layout(len(addresses_in(folder)))[int(machine)]
    if own.edges:
        collectors, edges = (f"{it.start}..{it.stop}" for it in (own.collectors, own.edges))
        part = ["--start-at", start, "--save", saved, "--only", collectors, "--edges", edges]
        part += ["--list-at", str(LOST_SECONDS[0] - 3)]
        subprocess.run([program, "bench", "--attach", folder / "cluster", *LOAD, *part], check=True)


def wipe(program: str, folder: Path, machine: str, data: str, start: str) -> None:
    """Kills the machine's nodes, and later starts them on empty disks. Its routers go on."""
    lost_at, back_at = (int(start) + seconds for seconds in LOST_SECONDS)
    time.sleep(max(0, lost_at - time.time()))
    parent = Path(f"{data}.pid").read_text()
    nodes = [pid for it in Path(f"/proc/{parent}/task").glob("*/children") for pid in it.read_text().split()]
    for pid in (parent, *nodes):
        os.kill(int(pid), signal.SIGKILL)
    time.sleep(max(0, back_at - time.time()))
    shutil.rmtree(data)
    up(program, folder, machine, data)


def outage(_program: str, folder: Path, site: str, start: str) -> None:
    lost = [it for it in layout(len(addresses_in(folder))) if it.site == int(site)]
    lost_at, back_at = (1000 * (int(start) + seconds) for seconds in LOST_SECONDS)
    enforcers = [f"enforcer-{edge}" for it in lost for edge in it.edges]
    left = 1 - sum(len(it.collectors) for it in lost) / (2 * PAIRS)
    what = {"what": f"the loss of site {site}", "from": lost_at, "to": back_at}
    print(json.dumps([what | {"enforcers": enforcers, "wiped": True, "export_left": left}]))


if __name__ == "__main__":
    steps = {step.__name__: step for step in (prepare, clock, up, play, wipe, outage)}
    if len(sys.argv) < 5 or sys.argv[3] not in steps:
        sys.exit(__doc__)
    steps[sys.argv[3]](sys.argv[1], Path(sys.argv[2]), *sys.argv[4:])
