"""Two real softflowd routers, each on a veth pair of its own, that export directly or through nfdump's repeater (`nfcapd -R`)."""

import random

import probes_rig
import rig
from edges_rig import *

CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n"
OPTIONS = "-B 16000000 -t maxlife=1 -t expint=1"


def own_links():
    probes_rig.own_network("softflowd", "nfcapd")
    sh("ip", "link", "add", "wa", "type", "veth", "peer", "name", "wb")
    for name in ("wa", "wb"):
        sh("ip", "link", "set", name, "up")


def spawn(cluster, line):
    process = subprocess.Popen(line.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    process.stop = lambda: (process.kill(), process.wait())
    cluster.others.append(process)


def repeater(cluster):
    """Returns the address to export to."""
    spawn(cluster, f"nfcapd -b 127.0.0.1 -p 9995 -w {cluster.root} -R {cluster.nodes['collector-0']['flows'].replace(':', '/')}")
    time.sleep(0.5)
    return "127.0.0.1:9995"


def softflowd(cluster, number, to, options, rate=5):
    """Starts router 0 or 1, and returns a socket that shows it frames."""
    link = "vw"[number]
    spawn(cluster, f"softflowd -d -p {cluster.root}/{link}.pid -c none -i {link}b -n {to} {options} -s {rate} {OPTIONS}")
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.bind((link + "a", 0))
    return wire


def show(wire, usual, flood=None):
    """20 ms of a usual host's 700 packets a second, and of a flood of 2,100 on another."""
    packets = [probes_rig.udp(usual, sport=random.randrange(1024, 65000))[0] for _ in range(14)]
    packets += [probes_rig.udp(flood, 123, random.randrange(1024, 65000))[0] for _ in range(42 * bool(flood))]
    random.shuffle(packets)
    for packet in packets:
        wire.send(rig.ethernet(packet))


def problems(cluster):
    return [line for line in cluster.run("status").splitlines() if line.startswith("problem")]
