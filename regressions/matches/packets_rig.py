"""A Linux router in a network namespace of its own: frames enter by a TAP device, on which a real exporter listens, pass the
nftables edge, and leave by a TUN device, where they are counted.

Standard library only. Needs root, `ip` and `nft`, and `softflowd` or `pmacctd`.
"""

import collections
import random
import shutil

import rig
from edges_rig import *

HOST, HOST6, LIMIT = "198.18.0.7", "2001:db8:100::7", 2000
MAC = "00:00:5e:00:53:01"
# A packet's hop limit says whose it is.
FLOOD, USUAL = 101, 61
FIN, SYN, RST, PSH, ACK = 1, 2, 4, 8, 16
NFTABLES = '{ kind = "nftables" }'


def needs(*programs):
    for program in programs:
        shutil.which(program) or broken(f"it needs {program}")


def stranger(v6=False):
    """A random address outside the customer's prefixes."""
    if v6:
        return f"2001:db8:{random.randrange(0x8000, 0xFFFF):x}::{random.randrange(1, 0xFFFF):x}"
    return f"100.{random.randrange(64, 128)}.{random.randrange(256)}.{random.randrange(1, 255)}"


def high_port():
    return random.randrange(1024, 65536)


def tcp(sport, dport, flags, size, seq=1):
    """A segment of `size` bytes."""
    return struct.pack("!HHIIBBHHH", sport, dport, seq, 1, 0x50, flags, 1024, 0, 0).ljust(size, b"\0")


def udp(sport, dport, size, fill=b"\0"):
    return struct.pack("!HHHH", sport, dport, size, 0).ljust(size, fill)


def ip(src, dst, protocol, body, whose, ident=0, offset=0, more=False):
    ends = rig.packed(src) + rig.packed(dst)
    if ":" in dst:
        if offset or more:
            protocol, body = 44, struct.pack("!BBHI", protocol, 0, offset | more, ident) + body
        return struct.pack("!IHBB", 6 << 28, len(body), protocol, whose) + ends + body
    head = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(body), ident, offset // 8 | more << 13, whose, protocol, 0) + ends
    return head[:10] + struct.pack("!H", 0xFFFF - sum(struct.unpack("!10H", head)) % 0xFFFF) + head[12:] + body


def fragments(src, dst, protocol, body, whose):
    """A datagram as a path of 1,500 bytes carries it."""
    most, ident = 1448 if ":" in dst else 1480, random.randrange(65536)
    return [ip(src, dst, protocol, body[at:at + most], whose, ident, at, at + most < len(body)) for at in range(0, len(body), most)]


def web_visitor(host=HOST):
    """One packet of a web server's usual traffic."""
    flags, size = random.choice([(ACK, 20), (ACK, 32), (ACK, 32), (SYN, 40), (PSH | ACK, random.randrange(60, 1400))])
    return ip(stranger(":" in host), host, 6, tcp(high_port(), 443, flags, size), USUAL)


class Line:
    """With `pads`, frames are filled to Ethernet's least length, as every real link's are. A `polled` device takes them in as a
    network card's driver does, through the kernel's receive offload.
    """

    def __init__(self, pads=True, polled=False):
        self.pads, self.files = pads, []
        for name, kind in (("outside", 0x1002 | 0x10 * polled), ("inside", 0x1001)):
            self.files.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(self.files[-1], 0x400454CA, struct.pack("16sH22x", name.encode(), kind))
        sh("ip", "link", "set", "outside", "address", MAC, "up")
        sh("ip", "link", "set", "inside", "txqueuelen", "20000", "up")
        for key, value in (("ipv4/ip_forward", 1), ("ipv6/conf/all/forwarding", 1), ("ipv4/conf/all/rp_filter", 0),
                           ("ipv4/conf/outside/rp_filter", 0)):
            with open("/proc/sys/net/" + key, "w") as out:
                out.write(str(value))
        sh("ip", "route", "add", "198.18.0.0/15", "dev", "inside")
        sh("ip", "route", "add", "2001:db8:100::/40", "dev", "inside")

    def carry(self, packets):
        """Returns the packets that have come out since the last call."""
        for data in packets:
            os.write(self.files[0], rig.ethernet(data).ljust(60 * self.pads, b"\0"))
        came = []
        try:
            while True:
                came.append(os.read(self.files[1], 2000))
        except BlockingIOError:
            return came

    def send(self, packets):
        """Returns how many packets of each hop limit have come out since the last call."""
        return collections.Counter(data[8 if data[0] >> 4 == 4 else 7] + 1 for data in self.carry(packets))


def router(rate=None):
    """A cluster with an nftables edge. `rate` is set for an exporter that announces none."""
    needs("ip", "nft")
    own_network()
    rows = "".join(f"acme,{prefix},{LIMIT},2G\n" for prefix in ("198.18.0.0/16", "2001:db8:100::/40"))
    settings = f'[[exporters.router]]\naddress = "127.0.0.1"\nsampling_rate = {rate}\n' if rate else ""
    return Cluster("customer,prefix,host_pps,host_bps\n" + rows, [NFTABLES], settings)


class Program:
    """Another program, which the cluster stops with itself."""

    def __init__(self, cluster, *line):
        needs(line[0])
        self.process = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        cluster.others.append(self)
        time.sleep(1.5)

    def stop(self):
        os.killpg(self.process.pid, 9)
        self.process.wait()


def softflowd(cluster, rate=1):
    """The manual's command."""
    sampling = ["-s", str(rate)] if rate > 1 else []
    return Program(cluster, "softflowd", "-d", "-p", cluster.root + "/pid", "-c", "none", "-i", "outside", "-n",
                   cluster.nodes["collector-0"]["flows"], *sampling, *["-v", "9", "-B", "16000000", "-t", "maxlife=1", "-t", "expint=1"])


def pmacct(cluster, program="pmacctd", source="pcap_interface: outside", version=10):
    """The manual's file, without its sampling."""
    with open(cluster.root + "/pmacct.conf", "w") as out:
        out.write(f"{source}\nplugins: nfprobe\nnfprobe_receiver: {cluster.nodes['collector-0']['flows']}\nnfprobe_version: {version}\n"
                  "nfprobe_timeouts: maxlife=1:expint=1:general=1:tcp=1:tcp.rst=1:tcp.fin=1:udp=1:icmp=1\n")
    return Program(cluster, program, "-f", cluster.root + "/pmacct.conf")


def play(cluster, line, usual, flood, host=HOST, export=lambda packets: None, before=12, lasting=20, judged=5):
    """Sends `usual()` and then `flood()` too, each of which gives the packets of 20 ms. `export` is shown them first.

    Returns the flood's packets a second that were sent and that passed in its last `judged` seconds, and the host's rule.
    """
    sent, passed = collections.Counter(), collections.Counter()
    for _, elapsed in rig.ticks(before + lasting):
        own, hostile = usual(), flood() if elapsed >= before else []
        export(own + hostile)
        came = line.send(own + hostile)
        if elapsed >= before + lasting - judged:
            sent[FLOOD] += len(hostile)
            passed += came
    rule = cluster.rules().get(str(ipaddress.ip_network(host)))
    return sent[FLOOD] / judged, passed[FLOOD] / judged, rule


def judge_flood(sent, passed, rule):
    if not rule:
        broken(f"a flood of {sent:.0f} packets a second got no rule")
    finish(passed < LIMIT, f"15 to 20 s into the flood, {passed:.0f} of its {sent:.0f} packets a second pass a limit of {LIMIT}; "
                           f"the rule is {rule['state']} with {rule['matches_text']}")
