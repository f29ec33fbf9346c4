"""Real softflowd and pmacctd on a veth pair, in a network namespace of the script's own. Needs root."""

import os
import shutil
import signal
import socket
import struct
import subprocess
import time

import edges_rig
import rig
from edges_rig import sh


def own_network(*programs):
    if not all(map(shutil.which, programs)):
        rig.broken("it needs " + ", ".join(programs))
    edges_rig.own_network()
    sh("ip", "link", "add", "va", "type", "veth", "peer", "name", "vb")
    for name in ("va", "vb"):
        with open(f"/proc/sys/net/ipv6/conf/{name}/disable_ipv6", "w") as out:
            out.write("1")
        sh("ip", "link", "set", name, "up")


class Probe:
    """`line` is `softflowd OPTIONS`, or `pmacctd SETTING; SETTING`, where TO stands for the collector."""

    def __init__(self, cluster, line, to=None):
        program, rest = line.split(" ", 1)
        to = to or cluster.nodes["collector-0"]["flows"]
        if program == "softflowd":
            self.line = ["softflowd", "-d", "-p", cluster.root + "/pid", "-c", "none", "-i", "vb", "-n", to, *rest.split()]
        else:
            with open(cluster.root + "/pmacct.conf", "w") as out:
                out.write("pcap_interface: vb\n" + rest.replace("TO", to).replace("; ", "\n") + "\n")
            self.line = ["pmacctd", "-f", cluster.root + "/pmacct.conf"]
        self.log = cluster.root + "/probe.log"
        self.wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.wire.bind(("va", 0))

    def __enter__(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.line, stdout=log, stderr=log, start_new_session=True)
        time.sleep(2)
        return self

    def __exit__(self, *_):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def send(self, packet):
        self.wire.send(rig.ethernet(packet))


def ipv4(dst, protocol, body, ident=7, fragmentation=0, src=rig.OUTSIDE):
    head = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(body), ident, fragmentation, 60, protocol, 0) + rig.packed(src) + rig.packed(dst)
    return head[:10] + struct.pack("!H", 0xFFFF - sum(struct.unpack("!10H", head)) % 0xFFFF) + head[12:] + body


def ipv6(dst, protocol, body, src="2001:db8:ffff::9"):
    return struct.pack("!IHBB", 6 << 28, len(body), protocol, 60) + rig.packed(src) + rig.packed(dst) + body


def udp(dst, sport=40000, dport=443, size=100, ident=7):
    """The packets of one UDP datagram, cut into fragments if it needs that."""
    body = struct.pack("!HHHH", sport, dport, size, 0).ljust(size, b"x")
    if size <= 1232:
        return [ipv6(dst, 17, body) if ":" in dst else ipv4(dst, 17, body, ident % 65536)]
    pieces = [(at, body[at:at + 1232], at + 1232 < size) for at in range(0, size, 1232)]
    if ":" in dst:
        return [ipv6(dst, 44, struct.pack("!BBHI", 17, 0, at | more, ident) + piece) for at, piece, more in pieces]
    return [ipv4(dst, 17, piece, ident % 65536, at // 8 | more << 13) for at, piece, more in pieces]


def forwarded(wire, packet):
    """Whether the kernel of an `edges_rig.Wire` forwards this packet."""
    os.write(wire.files[0], packet)
    came, tail = False, 12 if packet[0] >> 4 == 4 else 8
    try:
        while True:
            came |= os.read(wire.files[1], 2000)[tail:] == packet[tail:]
    except BlockingIOError:
        return came
