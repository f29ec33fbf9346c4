"""What the checks of counts share: a cluster whose next minute begins soon, and a router that keeps the true counts."""

import collections
import ipaddress
import json
import os
import socket
import struct
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
import load_rig

CONTROL = "--control" in sys.argv
RATE = 1000
NOBODY = "192.0.2.200"  # no customer has it
NOW = b"\xfe\xedNOW!\xfe\xed"


def finish(right, figure):
    print(("right: " if right else "WRONG: ") + figure)
    sys.exit(0 if right else 1)


def broken(why):
    print("NOT JUDGED: " + why)
    sys.exit(2)


def not_judged(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    print(f"NOT JUDGED: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = not_judged


def own_namespaces(*flags):
    """Starts the script again in namespaces of its own: -m for mounts, -n for the network."""
    if not os.environ.get("COUNTS_RIG_UNSHARED"):
        os.environ["COUNTS_RIG_UNSHARED"] = "1"
        os.execvp("unshare", ["unshare", *(["-r"] if os.getuid() else []), *flags, sys.executable, *sys.argv])
    if "-n" in flags:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Cluster(load_rig.Cluster):
    """Every node's clock, and the router's, is moved by the same constant, so that a minute begins `lead` s after the start."""

    def __init__(self, customers, lead=16, **rest):
        super().__init__(customers, **rest)
        self.skews = self.root + "/skews"
        os.mkdir(self.skews)
        os.environ["FLOODWALL_CLOCK_SKEW_DIR"] = self.skews
        self.move_clocks(-(int(time.time()) + lead) % 60)
        self.first_minute = (int(self.now()) // 60 + 1) * 60

    def move_clocks(self, seconds):
        self.skew = seconds
        for name in self.nodes:
            with open(f"{self.skews}/new", "w") as out:
                out.write(str(seconds * 1000))
            os.rename(f"{self.skews}/new", f"{self.skews}/{name}")

    def now(self):
        return time.time() + self.skew

    def until(self, moment):
        time.sleep(max(0, moment - self.now()))

    def get(self, path, body=None, at="controller-0"):
        return self.ask(at, "/api/v1" + path, body, timeout=15)

    def must(self, path, body=None, at="controller-0"):
        for _ in range(10):
            code, reply = self.get(path, body, at)
            if code == 200:
                return reply
            time.sleep(0.5)
        broken(f"{path} gave {code} {reply}")

    def saved(self, minute, seconds=40):
        """Waits until a minute is saved."""
        self.until(minute + 62)
        for _ in range(2 * seconds):
            code, reply = self.get(f"/minutes/{minute}")
            if code == 200 and reply["saved"]:
                return reply
            time.sleep(0.5)
        broken(f"minute {minute} was not saved: {code} {reply}")

    def run(self, command, *rest):
        return subprocess.run([self.binary, command, self.dir, *map(str, rest)], capture_output=True, text=True, timeout=60)

    def reload(self, customers=None):
        if customers:
            with open(self.dir + "/customers.csv", "w") as out:
                out.write(customers)
        done = self.run("reload")
        if done.returncode:
            broken("the reload failed: " + done.stdout + done.stderr)
        return done.stdout

    def reread_nodes(self):
        """Returns the names of the nodes that were added to the folder."""
        known, self.nodes = self.nodes, {node["name"]: node for node in json.loads(self.cli("nodes", "--json"))}
        self.move_clocks(self.skew)
        return [name for name in self.nodes if name not in known]

    def data_dir(self, name):
        return os.path.join(self.dir, self.nodes[name]["data_dir"])

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def wait_healthy(self, *names, seconds=40):
        deadline = time.time() + seconds
        for name in names:
            while self.ask(name, "/healthz")[0] != 200:
                if time.time() > deadline:
                    broken(f"{name} is not ready: {self.log(name)[-500:]}")
                time.sleep(0.1)


class Router(threading.Thread):
    """A steady IPFIX router. `flows(second)` gives that second's (address, protocol, samples, packet size).

    They are sent evenly between 0.2 and 0.8 s into the second, so that none can count next door. `truth[second]` has them.
    """

    def __init__(self, cluster, flows, number=0, collector=0):
        super().__init__(daemon=True)
        host, port = cluster.nodes[f"collector-{collector}"]["flows"].split(":")
        self.cluster, self.flows, self.to = cluster, flows, (host, int(port))
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((f"127.1.0.{number + 1}", 0))
        self.sequence, self.truth, self.is_over, self.packed = 0, collections.defaultdict(list), False, {}
        self.start()

    def datagram(self, set_id, body, records=0):
        head = struct.pack("!HHIIIHH", 10, 20 + len(body), int(self.cluster.now()), self.sequence, 1, set_id, 4 + len(body))
        self.sequence = (self.sequence + records) % 2**32
        self.socket.sendto(head + body, self.to)

    def record(self, flow):
        if flow not in self.packed:
            self.packed[flow] = load_rig.record(*flow)
        return self.packed[flow]

    def send(self, flows):
        records = [(flow, self.record(flow)) for flow in flows]
        for number, length, most in ((256, 34, 40), (257, 58, 24)):
            some = [item for item in records if len(item[1]) == length]
            for first in range(0, len(some), most):
                part, ms = some[first:first + most], int(self.cluster.now() * 1000)
                self.datagram(number, b"".join(record for _, record in part).replace(NOW, ms.to_bytes(8, "big")), len(part))
                self.truth[ms // 1000] += [flow for flow, _ in part if flow[0] != NOBODY]

    def run(self):
        second, due = None, []
        while not self.is_over:
            now = self.cluster.now()
            if int(now) != second:
                second, due, sent = int(now), list(self.flows(int(now))), 0
                rest = [(153, 8), (4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4)]
                for number, ends in ((256, [(8, 4), (12, 4)]), (257, [(27, 16), (28, 16)])):
                    self.datagram(2, struct.pack("!HH", number, 10) + b"".join(struct.pack("!HH", *it) for it in ends + rest))
            through = sent if now % 1 > 0.85 else max(sent, min(len(due), int(len(due) * (now % 1 - 0.2) / 0.5)))
            self.send([(NOBODY, "udp", 1, 100)] + due[sent:through])
            sent = through
            time.sleep(0.01)

    def packets(self, seconds, within=None):
        """The true packets of some seconds, to one network or to all."""
        net, counted = within and ipaddress.ip_network(within), collections.Counter()
        for second in seconds:
            for host, _, samples, _ in self.truth[second]:
                counted[host] += samples * RATE
        return sum(amount for host, amount in counted.items() if not net or ipaddress.ip_address(host) in net)


class CuttableCluster(Cluster):
    """Each node runs in a group of its own, by which nftables tells its packets. It needs root and `own_namespaces("-n")`."""

    def group(self, name):
        return 61000 + list(self.nodes).index(name)

    def start(self, name):
        with open(f"{self.root}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.binary, "run", self.dir, name], stdout=log, stderr=log, group=self.group(name))

    def cut(self, pairs):
        """From now on, drops all that passes between these pairs of nodes, and nothing else."""
        rules = ""
        for pair in pairs:
            for dialler, listener in (pair, pair[::-1]):
                if self.nodes[listener]["role"] in ("aggregator", "controller"):
                    port = self.address(listener)[1] + 1
                    rules += f"meta skgid {self.group(dialler)} tcp dport {port} ct mark set {self.group(dialler) * 100 + self.group(listener) % 100}\n"
                    rules += f"ct mark {self.group(dialler) * 100 + self.group(listener) % 100} drop\n"
        text = "table inet cuts\ndelete table inet cuts\ntable inet cuts {\nchain out {\ntype filter hook output priority 0\n" + rules + "}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
