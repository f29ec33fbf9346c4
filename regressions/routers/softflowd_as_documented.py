"""With the manual's softflowd command, a flood must be blocked within about 3 s.

It needs softflowd, ip and unshare, and runs in a network namespace of its own.
Input: softflowd exports NetFlow v9 with `-t maxlife=1 -t expint=1`, sampling 1 in 10 on a veth pair. That carries 50 short
flows a second to other hosts. From 20 s on, one flow carries 4,000 packets a second to a host for 25 s, against a limit of
2,000.
Right: the host is blocked within 5 s of the flood's start, which leaves room for softflowd's own wait.
With --control the flood has a new source port every 20 ms, so that its flows are short too.
"""

import os
import shutil
import socket
import subprocess
import sys
import time

import load_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST

if not all(map(shutil.which, ("softflowd", "ip", "unshare"))):
    rig.broken("it needs softflowd, ip and unshare")
if not os.environ.get("IN_OWN_NAMESPACE"):
    unshare = ["unshare", "-n" if os.geteuid() == 0 else "-rn"]
    if subprocess.run([*unshare, "true"]).returncode:
        rig.broken("no network namespace could be made")
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "IN_OWN_NAMESPACE": "1"})
for command in ("set lo up", "add va type veth peer name vb", "set va up", "set vb up"):
    subprocess.run(["ip", "link", *command.split()], check=True)


def frame(host, port):
    return rig.ethernet(rig.ip_packet(host, length=128, payload=rig.transport(rig.UDP, ports=(port, 443))))


with routers_rig.Cluster(customers="customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,2000,2G\n") as cluster:
    probe = subprocess.Popen(["softflowd", "-d", "-p", cluster.root + "/pid", "-c", "none", "-i", "vb", "-n",
                              cluster.nodes["collector-0"]["flows"], *["-v", "9", "-s", "10", "-t", "maxlife=1", "-t", "expint=1"]],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        wire, edge = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), load_rig.EdgeWatcher(cluster, every=0.1)
        wire.bind(("va", 0))
        time.sleep(1.5)
        began = routers_rig.next_second()
        for tick, elapsed in rig.ticks(48):
            packets = [frame(f"198.18.9.{tick % 200}", 1024 + tick)] * 10
            packets += [frame(HOST, 1024 + tick if CONTROL else 123)] * (80 if 20 <= elapsed < 45 else 0)
            for packet in packets:
                wire.send(packet)
        edge.is_over, at = True, edge.first(HOST + "/32")
        counts = cluster.counts(range(int(began) + 21, int(began) + 40))
    finally:
        probe.kill()
        probe.wait()
if min(packets for _, packets, _ in counts) == 0:
    rig.broken(f"softflowd did not export the flood: {routers_rig.summary(counts)}")
took = None if at is None else at - began - 20
rig.finish(took is not None and took <= 5, f"twice the limit read as {routers_rig.summary(counts)}, and was "
           + ("never blocked" if took is None else f"blocked {took:.1f} s after it began"))
