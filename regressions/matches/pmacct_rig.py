"""The manual's pmacct and softflowd exporters on a veth pair, sampling 1 in 10."""

import random
import signal

import rig
from connectors_rig import *
from probes_rig import udp

CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,2000\nacme,2001:db8:100::/40,2000\n"


def probe(cluster, softflowd=False, rate=10):
    """Starts the exporter, and returns what shows it a packet."""
    for command in ("add va type veth peer name vb", "set va up", "set vb up"):
        sh("ip", "link", *command.split())
    to = cluster.nodes["collector-0"]["flows"]
    with open(cluster.root + "/pmacct.conf", "w") as out:
        out.write(f"pcap_interface: vb\nsampling_rate: {rate}\nplugins: nfprobe\nnfprobe_receiver: {to}\nnfprobe_version: 10\n"
                  "nfprobe_timeouts: maxlife=1:expint=1:general=1:tcp=1:tcp.rst=1:tcp.fin=1:udp=1:icmp=1\n")
    line = (f"softflowd -d -p {cluster.root}/pid -c none -i vb -n {to} -v 9 -s {rate} -B 16000000 -t maxlife=1 -t expint=1"
            if softflowd else f"pmacctd -f {cluster.root}/pmacct.conf")
    process = subprocess.Popen(line.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    process.stop = lambda: os.killpg(process.pid, signal.SIGKILL)
    cluster.others.append(process)
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    link.bind(("va", 0))
    time.sleep(2)
    return lambda packet: link.send(rig.ethernet(packet))


def play(show, seconds, packets):
    """Every 20 ms, shows `packets()` among twenty packets to other hosts, in a random order."""
    for tick, _ in rig.ticks(seconds):
        some = packets() + [udp(f"198.18.200.{random.randrange(200)}", 1024 + tick)[0] for _ in range(20)]
        random.shuffle(some)
        for packet in some:
            show(packet)
