#!/usr/bin/env python3
"""Asks one controller for windows and minutes while the way to it is narrow, and for 20 s almost shut.

usage: unshare -n narrow_link.py FLOODWALL FOLDER MBIT

It needs root and `tc`. FOLDER is emptied first. The answers need about 40 Mbit/s from the second minute on.
"""
import sys
import time

from asked_controller import AskedController, run

binary, folder, mbit = sys.argv[1], sys.argv[2], float(sys.argv[3])
LOAD = ["--customers", "22000", "--addresses", "1000000", "--rate", "300000", "--routers", "16", "--formats", "ipfix",
        "--limit-records", "100"]
STARVED = range(90, 110)


def megabits():
    return int(run("tc", "-s", "class", "show", "dev", "lo").split("Sent")[1].split()[0]) * 8 / 1e6


with AskedController(binary, folder, LOAD, enforcers=2) as controller:
    pid = controller.start()
    addresses = [line.split()[3] for line in run("ss", "-ltnp").splitlines() if f"pid={pid}," in line]
    port = next(address.split(":")[-1] for address in addresses if address not in controller.base)
    run("ip", "link", "set", "lo", "mtu", "9000")
    run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", f"{mbit}mbit")
    run("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "pfifo", "limit", "20")
    run("tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32",
        "match", "ip", "dport", port, "0xffff", "flowid", "1:1")
    controller.play("--floods", "10", "--seconds", "180")
    first, used = int(time.time()) + 1, megabits()
    for half in range(2 * 170):
        second, epoch = half // 2, first + half // 2
        time.sleep(max(0, first + half / 2 - time.time()))
        past = range(first // 60 * 60, epoch - 70, 60) if half % 4 == 0 else []
        controller.ask([f"windows/{epoch - 5}", *(f"minutes/{start}" for start in [*past, epoch // 60 * 60])])
        if half in (2 * STARVED.start, 2 * STARVED.stop):
            limit = 3 if second in STARVED else mbit
            run("tc", "class", "change", "dev", "lo", "classid", "1:1", "htb", "rate", f"{limit}mbit")
        if half % 20 == 19:
            controller.report(second, second in STARVED, f"{(megabits() - used) / 10:.0f} Mbit/s")
            used = megabits()
