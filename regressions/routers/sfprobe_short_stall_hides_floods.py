"""Floods at twice a limit worth 100 must be blocked when pmacct is paused for under a second and loses nothing.

It needs root and pmacctd, and runs in a network namespace of its own.
Input: real pmacctd with the sfprobe plugin and its defaults, unsampled, with a constant 2,500 innocent packets a second. Every 0.31 s
another host gets 200 packets a second (FLOOD_PPS) against a limit of 100, for 2.05 s. Every 6.13 s pmacctd is stopped for 0.9 s (STALL_S).
Right: every flood is blocked (B13, D21).
With --control pmacctd is never stopped. With OTHER=PROGRAM a second cluster gets the same datagrams, and is only reported.
"""

import contextlib
import os
import signal
import socket
import sys
import time

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

STALL, EACH = round(100 * float(os.environ.get("STALL_S", "0.9"))), int(os.environ.get("FLOOD_PPS", "200")) // 100
STOPS = [] if CONTROL else [1000 + 613 * n for n in range(7)]
FLOODS = {f"198.18.{n}.7": 800 + 31 * n for n in range(130)}
PACKETS = {host: probes_rig.udp(host)[0] for host in FLOODS}
OTHERS = [probes_rig.udp(f"198.19.{n % 50}.{n}")[0] for n in range(250)]
CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,100\nacme,198.19.0.0/16,1M\n"

probes_rig.own_network("pmacctd")
with contextlib.ExitStack() as stack:
    clusters = []
    for sys.argv[1] in filter(None, [rig.binary(), os.environ.get("OTHER")]):
        clusters.append(stack.enter_context(routers_rig.Cluster(customers=CUSTOMERS)))
    ports = [int(cluster.nodes["collector-0"]["flows"].split(":")[1]) for cluster in clusters]
    tee = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    tee.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
    tee.bind(("127.0.0.1", 16343))
    child = os.fork()
    while not child:
        datagram = tee.recv(9000)
        for port in ports:
            tee.sendto(datagram, ("127.0.0.1", port))
    stack.callback(os.kill, child, signal.SIGKILL)
    line = "pmacctd sampling_rate: 1; plugins: sfprobe; sfprobe_receiver: TO"
    probe = stack.enter_context(probes_rig.Probe(clusters[0], line, "127.0.0.1:16343"))
    began, latest = time.time(), 0
    for tick in range(5400):
        time.sleep(max(0, began + tick / 100 - time.time()))
        latest = max(latest, time.time() - began - tick / 100)
        if tick in STOPS or tick - STALL in STOPS:
            os.killpg(probe.process.pid, signal.SIGSTOP if tick in STOPS else signal.SIGCONT)
        for n in range(25):
            probe.send(OTHERS[(25 * tick + n) % 250])
        for host, start in FLOODS.items():
            for _ in range(EACH if start <= tick < start + 205 else 0):
                probe.send(PACKETS[host])
    missed = [[host for host in FLOODS if host + "/32" not in rules] for rules in [cluster.blocked() for cluster in clusters]]
    for host in missed[0]:
        first = int(began + FLOODS[host] / 100) - 1
        counted = sum(packets for _, packets, _ in clusters[0].counts(range(first, first + 6), host))
        print(f"the flood at {FLOODS[host] / 100} s: {counted} of {205 * EACH} packets were counted")
if latest > 0.1 or len(missed[0]) == len(FLOODS):
    rig.broken(f"the packets were sent up to {latest:.2f} s late, or nothing at all was blocked: {list(map(len, missed))}")
starts = [[FLOODS[host] / 100 for host in hosts] for hosts in missed]
for other in starts[1:]:
    print("the other build missed:", other)
rig.finish(not missed[0], f"{len(missed[0])} of {len(FLOODS)} floods were never blocked (starts: {starts[0]})")
