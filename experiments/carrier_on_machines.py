#!/usr/bin/env python3
"""Plays the whole carrier on separate machines, so that one of them can really fail. See journal/whole-carrier.md.

    carrier_on_machines.py PROGRAM DIR prepare ADDRESS...   # then copy DIR to every machine
    carrier_on_machines.py PROGRAM DIR clock N              # on each machine at once, as root: take the first one's time
    carrier_on_machines.py PROGRAM DIR up N DATA &          # on each machine, and again after a crash
    carrier_on_machines.py PROGRAM DIR play N START FILE    # on each machine, with a Unix second a little way off
    PROGRAM bench --judge FILE... --outages OUTAGES         # afterwards, anywhere

N is a machine's place among the addresses, from 0. The first machine watches, and has the edge that is polled. The next three
each have a controller and one replica of every shard. The rest share the collectors, their routers and the other edges.
"""

import os
import shutil
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

LOAD = os.environ.get("LOAD", "--preset carrier").split()
COLLECTORS, SHARDS, ENFORCERS, FIRST_EDGE_MACHINE = 60, 4, 400, 4
TIME_PORT, TIME_SECONDS = 7399, 8


def share(count, machine, machines):
    """The range of some things that one of the collectors' machines has."""
    place, places = machine - FIRST_EDGE_MACHINE, machines - FIRST_EDGE_MACHINE
    return range(count * place // places, count * (place + 1) // places)


def prepare(program, folder, *addresses):
    def roles(machine):
        if machine < FIRST_EDGE_MACHINE:
            return f"controller = true\naggregators = {SHARDS}" if machine else "enforcers = 1"
        collectors, enforcers = (len(share(count, machine, len(addresses))) for count in (COLLECTORS, ENFORCERS - 1))
        return f"collectors = {collectors}\nenforcers = {enforcers}"

    hosts = (f'[[host]]\naddress = "{it}"\nsite = "site-{n % 3}"\n{roles(n)}\n' for n, it in enumerate(addresses))
    folder.mkdir(parents=True)
    (folder / "addresses").write_text(" ".join(addresses))
    (folder / "hosts.toml").write_text('exporters = ["127.0.0.0/8"]\n' + "".join(hosts))
    subprocess.run([program, "sim", *LOAD, "--write-customers", folder / "customers.csv"], check=True)
    files = ["--customers", folder / "customers.csv", "--inventory", folder / "hosts.toml"]
    subprocess.run([program, "init", folder / "cluster", *files, "--shards", str(SHARDS)], check=True)


def addresses_in(folder):
    return (folder / "addresses").read_text().split()


def clock(_program, folder, machine):
    """The judge needs the clocks to agree within 10 ms. The quickest of many round trips gives the offset."""
    link, until = socket.socket(type=socket.SOCK_DGRAM), time.monotonic() + TIME_SECONDS
    link.settimeout(0.2)
    link.bind(("", TIME_PORT))
    first, trips = addresses_in(folder)[0], []
    while time.monotonic() < until:
        try:
            if machine == "0":
                asker = link.recvfrom(8)[1]
                link.sendto(struct.pack("d", time.time()), asker)
            else:
                sent = time.time()
                link.sendto(b"", (first, TIME_PORT))
                theirs, back = struct.unpack("d", link.recv(8))[0], time.time()
                trips.append((back - sent, theirs - (sent + back) / 2))
        except TimeoutError:
            continue
    if machine != "0":
        trip, offset = min(trips)
        time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
        print(f"moved by {offset * 1000:.1f} ms, over a round trip of {trip * 1000:.1f} ms")


def up(program, folder, machine, data):
    if not Path(data).exists():
        shutil.copytree(folder / "cluster/hosts" / addresses_in(folder)[int(machine)], data)
        os.sync()
    os.execv(program, [program, "up", data])


def play(program, folder, machine, start, saved):
    machine, machines = int(machine), len(addresses_in(folder))
    common = [folder / "cluster", *LOAD, "--start-at", start, "--save", saved, "--only"]
    if machine == 0:
        subprocess.run([program, "bench", "--attach", *common, "0..0"], check=True)
    elif machine >= FIRST_EDGE_MACHINE:
        own, edge = share(COLLECTORS, machine, machines), 1 + share(ENFORCERS - 1, machine, machines).start
        subprocess.run([program, "sim", *common, f"{own.start}..{own.stop}", "--enforcer", f"enforcer-{edge}"], check=True)


if __name__ == "__main__":
    steps = {step.__name__: step for step in (prepare, clock, up, play)}
    if len(sys.argv) < 5 or sys.argv[3] not in steps:
        sys.exit(__doc__)
    steps[sys.argv[3]](sys.argv[1], Path(sys.argv[2]), *sys.argv[4:])
