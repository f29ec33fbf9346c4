"""Plays known traffic past a real exporter into a real cluster, and records both sides. Needs root.

    play_past_exporters.py FLOODWALL OUT EXPORTER RATE [--bare | --long]

EXPORTER is a key of EXPORTERS, and it samples 1 in RATE. A host's limit is worth 100. The exporter is steady for 60 s, and is
then stopped five times. With --bare the router has no entry, and the run is short. With --long the steady
streams go on for 80 s more. judge_exporters.py reads OUT.json and OUT.pcap.
"""

import json
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path[:0] = [os.path.dirname(os.path.abspath(__file__)) + "/../regressions/" + name for name in ("rigs", "edges", "routers")]
import load_rig
import probes_rig
import rig
from edges_rig import sh

out, exporter, rate, bare = sys.argv[2], sys.argv[3], int(sys.argv[4]), "--bare" in sys.argv
LIMIT, SECONDS, TICKS = 100 * rate, 30 if bare else 208 if "--long" in sys.argv else 128, 200
PAUSES = [] if bare else [(62.3, 0.9), (71.1, 3), (83.7, 0.3), (91.4, 2), (101.9, 1.4)]
NFPROBE = ("pmacctd sampling_rate: RATE; plugins: nfprobe; nfprobe_receiver: TO; "
           "nfprobe_timeouts: maxlife=1:expint=1:general=1:tcp=1:tcp.rst=1:tcp.fin=1:udp=1:icmp=1; nfprobe_version: ")
SOFTFLOWD = "softflowd -s RATE -t maxlife=1 -t expint=1 -v "
EXPORTERS = {  # how it is set up, and its entry in floodwall.toml
    "pmacct-v9": (NFPROBE + "9", ""),
    "pmacct-ipfix": (NFPROBE + "10", ""),
    "pmacct-no-idle": (NFPROBE.replace(":general=1:tcp=1:tcp.rst=1:tcp.fin=1:udp=1:icmp=1", "") + "10", ""),
    "pmacct-sflow": ("pmacctd sampling_rate: RATE; plugins: sfprobe; sfprobe_agentip: 127.0.0.1; sfprobe_receiver: TO", ""),
    "softflowd-v9": (SOFTFLOWD + "9", ""),
    "softflowd-buffer": (SOFTFLOWD + "9 -B 16000000", ""),
    "softflowd-ipfix": (SOFTFLOWD + "10 -A milli", ""),
    "ovs-sflow": ('sflow agent=lo target="TO" sampling=RATE polling=1', ""),
    "ovs-netflow": ('netflow targets="TO" active_timeout=1', "sampling_rate = 1\nactive_timeout_s = 1"),
    "ovs-ipfix": ('ipfix targets="TO" sampling=RATE', "sampling_rate = RATE"),
    "ovs-ipfix-rate-1": ('ipfix targets="TO" sampling=RATE', "sampling_rate = 1"),
    "ovs-ipfix-cache": ('ipfix targets="TO" sampling=RATE cache_active_timeout=1 cache_max_flows=10000',
                        "sampling_rate = RATE\nactive_timeout_s = 1"),
}


def plan():
    """Each stream's role, host, kind, senders (0: a new one for each packet), multiple of the limit, start and length."""
    yield "innocent", "198.18.1.1", "udp", 1, 0.75, 0, SECONDS
    yield "innocent", "198.18.1.2", "tcp", 0, 0.75, 0, SECONDS
    yield "innocent", "198.18.1.3", "tcp", 20, 0.75, 0, SECONDS
    six = exporter != "ovs-netflow"
    if six:
        yield "innocent", "2001:db8:100::1", "udp", 3, 0.75, 0, SECONDS
    floods = [("udp", 1, 2, 2), ("syn", 0, 2, 2), ("ntp", 20, 2, 7), ("udp", 4, 1.5, 1), ("icmp", 5, 2, 2), ("udp", 2, 2, 2), ("udp", 0, 2, 2)]
    for n in range(int((min(SECONDS, 128) - 30) / 2.37)):
        at, (kind, senders, times, length) = 12 + 2.37 * n, floods[n % 7]
        host = f"2001:db8:100:{n + 1:x}::7" if n % 7 == 5 and six else f"198.18.{20 + n}.7"
        yield "flood", host, kind, senders, times, at, length
        if kind == "ntp":
            yield "service", host, "tcp", 5, 0.3, at - 10, 20
        if n % 2:
            yield "innocent", f"198.18.2.{n}", "udp", 2, 0.75, at + 0.5, 4


def packet(host, kind, sender):
    """The packet, and its protocol, source, ports, length and flags."""
    src = f"2001:db8:ffff::{sender % 65535 + 1:x}" if ":" in host else socket.inet_ntoa(struct.pack("!I", 10 << 24 | sender * 40503 % 2**24))
    ports, flags = (123 if kind == "ntp" else 1024 + sender * 7919 % 60000, 443), {"syn": 2, "tcp": 16}.get(kind, 0)
    number = {"syn": 6, "tcp": 6, "icmp": 1}.get(kind, 17)
    size = {"ntp": 448, "syn": 26, "tcp": 300}.get(kind, 108)
    head = {6: rig.transport(6, flags, ports), 17: struct.pack("!4H", *ports, size, 0), 1: b"\x08"}[number]
    body = head.ljust(size, b"\0")
    data = probes_rig.ipv6(host, number, body, src) if ":" in host else probes_rig.ipv4(host, number, body, src=src)
    return data, ({6: "tcp", 17: "udp", 1: "icmp"}[number], src, *ports, len(data), flags)


def send(streams, began):
    """Never makes up for more than 20 ms, which would be a burst."""
    wire, dice = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), random.Random(1)
    wire.bind(("va", 0))
    frames = [[rig.ethernet(packet(host, kind, n + 1)[0]) for n in range(senders or min(30000, int(times * LIMIT * length)))]
              for _, host, kind, senders, times, _, length in streams]
    due, sent, late = [0] * len(streams), [[] for _ in streams], []
    for tick in range(SECONDS * TICKS):
        at = tick / TICKS
        time.sleep(max(0, began + at - time.time()))
        now = []
        for n, (*_, times, start, length) in enumerate(streams):
            owed = int(max(0, min(at - start, length)) * times * LIMIT + 0.5)
            now += [(n, k) for k in range(due[n], owed)]
            due[n] = owed
        if (lag := time.time() - began - at) > 0.02:
            late.append((at, lag))
            continue
        dice.shuffle(now)
        for n, k in now:
            wire.send(frames[n][k % len(frames[n])])
            sent[n].append(round(time.time() - began, 4))
    with open(out + ".sent", "w") as file:
        json.dump({"sent": sent, "late": late}, file)


def start_exporter(cluster, line):
    """The processes, the last of which exports."""
    if not exporter.startswith("ovs"):
        return [probes_rig.Probe(cluster, line).__enter__().process]
    root, (table, *settings) = cluster.root, line.split()
    os.environ.update({name: root for name in ("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR")})
    sh("ip", "link", "add", "vc", "type", "veth", "peer", "name", "vd")
    for name in ("vc", "vd"):
        sh("ip", "link", "set", name, "addrgenmode", "none", "up")
    sh("ovsdb-tool", "create", root + "/conf.db", "/usr/share/openvswitch/vswitch.ovsschema")
    started.append(subprocess.Popen(["ovsdb-server", root + "/conf.db", f"--remote=punix:{root}/db.sock"], start_new_session=True))
    sh("ovs-vsctl", "--retry", "--timeout=10", "--no-wait", "init")
    started.append(subprocess.Popen(["ovs-vswitchd", "--disable-system"], start_new_session=True))
    bridge = "add-br br0 -- set bridge br0 datapath_type=netdev fail_mode=secure -- add-port br0 vb -- add-port br0 vc"
    sh("ovs-vsctl", "--timeout=20", *bridge.split())
    sh("ovs-ofctl", "add-flow", "br0", "in_port=vb,actions=output:vc")
    sh("ovs-vsctl", "--timeout=20", "--", "--id=@e", "create", table, *settings, "--", "set", "bridge", "br0", table + "=@e")
    return []


def pause(began):
    for at, length in PAUSES:
        for when, what in ((at, signal.SIGSTOP), (at + length, signal.SIGCONT)):
            time.sleep(max(0, began + when - time.time()))
            os.killpg(started[-1].pid, what)


def watch(cluster, began):
    while time.time() < began + SECONDS:
        for target, item in (cluster.filters() or {}).items():
            seen = record["filters"].setdefault(target.split("/")[0] if target.endswith(("/32", "/128")) else target, [])
            if not seen or seen[-1][1] != item["matches"]:
                seen.append((time.time() - began, item["matches"]))
        time.sleep(0.1)


probes_rig.own_network("tcpdump")
line, entry = (text.replace("RATE", str(rate)) for text in EXPORTERS[exporter])
streams, started = list(plan()), []
hosts = sorted({stream[1] for stream in streams})
cluster = load_rig.Cluster(f"customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,{LIMIT},2G\nacme,2001:db8:100::/40,{LIMIT},2G\n")
if entry and not bare:
    with open(cluster.dir + "/floodwall.toml", "a") as file:
        file.write(f'\n[[exporters.router]]\naddress = "127.0.0.1"\n{entry}\n')
record = {"exporter": exporter, "rate": rate, "limit": LIMIT, "streams": streams, "pauses": PAUSES, "filters": {}, "windows": [], "health": [],
          "shapes": [[packet(host, kind, n + 1)[1] for n in range(senders or 200)] for _, host, kind, senders, *_ in streams]}
with cluster:
    try:
        to = cluster.nodes["collector-0"]["flows"]
        started.append(subprocess.Popen(["tcpdump", "-Z", "root", "-U", "-B", "16000", "-i", "lo", "-w", out + ".pcap", "udp dst port " + to.split(":")[1]],
                                        stderr=subprocess.DEVNULL, start_new_session=True))
        time.sleep(2)
        started += start_exporter(cluster, line.replace("TO", to))
        record["began"] = began = int(time.time()) + 3
        if not (sender := os.fork()):
            send(streams, began)
            os._exit(0)
        for work in (lambda: pause(began), lambda: watch(cluster, began)):
            threading.Thread(target=work, daemon=True).start()
        for now in range(SECONDS + 1):
            time.sleep(max(0, began + now + 0.1 - time.time()))
            for second in [now - 5, now - 40] if now < SECONDS else range(SECONDS - 40, SECONDS - 5):
                if second >= 0:
                    record["windows"].append((second, now, *cluster.ask("controller-0", f"/api/v1/windows/{began + second}/counts", {"targets": hosts})))
            if now % 5 == 0:
                record["health"].append((now, cluster.ask("controller-0", "/api/v1/exporters")[1]))
            if now in (25, 58):
                record["status"] = subprocess.run([cluster.binary, "status", cluster.dir, "--exporters"], check=False, capture_output=True, text=True).stdout
        os.waitpid(sender, 0)
        record["dead"] = cluster.dead()
    finally:
        for process in started:
            os.killpg(process.pid, signal.SIGKILL)
with open(out + ".sent") as sent, open(out + ".json", "w") as file:
    json.dump(record | json.load(sent), file)
os.remove(out + ".sent")
