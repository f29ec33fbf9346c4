"""Three machines in a network namespace of their own, IPFIX routers that can be pointed elsewhere, and the manual's changes of nodes.

Standard library only. Needs root and `ip`, and regressions/rigs and regressions/ops on PYTHONPATH.
"""

import collections
import ctypes
import ipaddress
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time

import ops_rig
from ops_rig import CONTROL, HOSTS, NotJudged, judge, read, say, until, write  # noqa: F401

SPARE = "127.0.5.4"
RATE = 1000


def edit(path, change):
    write(path, change(read(path)))


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


class Cluster(ops_rig.Cluster):
    def __init__(self, customers, collectors=(1, 0, 0), enforcers=(0, 0, 1), shards=1, config=None):
        if ctypes.CDLL(None).unshare(0x40000000):
            raise NotJudged("cannot make a network namespace")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        super().__init__(customers, ops_rig.machines(collectors, enforcers, shards))
        self.binary, self.program = self.program, self.root + "/floodwall"
        os.symlink(self.binary, self.program)
        if config:
            edit(self.dir + "/floodwall.toml", config)
            self.must("bundle")
            self.copy_bundles()

    def tell(self, command, *rest, **more):
        done = self.cli(command, *rest, **more)
        say(f"$ {command} {' '.join(map(str, rest))} -> {done.returncode}: {(done.stdout + done.stderr).strip()}")
        return done

    def add(self, what, *hosts, start=True):
        """The manual's steps up to the reload. Returns the new nodes."""
        before = set(self.nodes)
        self.must("add", what, *[word for host in hosts for word in ("--on", host)])
        self.learn()
        self.copy_bundles()
        new = [name for name in self.nodes if name not in before]
        if start:
            self.start(*new)
        return new

    def install(self):
        """Another build on every machine: the same program with one more byte."""
        shutil.copy(self.binary, build := f"{self.root}/build-{time.time()}")
        with open(build, "ab") as file:
            file.write(os.urandom(4))
        os.symlink(build, self.root + "/draft")
        os.rename(self.root + "/draft", self.program)

    def lose(self, host):
        self.stop(*self.on(host), how=signal.SIGKILL)
        shutil.rmtree(f"{self.root}/machines/{host}")

    def flows(self, *collectors):
        return [(host, int(port)) for host, port in (self.nodes[name]["flows"].split(":") for name in collectors)]

    def problems(self):
        return [line for line in self.cli("status").stdout.splitlines() if line.startswith("problem")]


class Router(threading.Thread):
    """A steady IPFIX router that samples 1 in 1,000. With `cache`, each stream is one flow that is exported every so many seconds."""

    FIELDS = ((8, 4), (12, 4), (152, 8), (153, 8), (4, 1), (6, 1), (7, 2), (11, 2), (2, 4), (1, 4), (34, 4), (10, 4))

    def __init__(self, number, to, cache=0):
        super().__init__(daemon=True)
        self.to, self.cache, self.address = to, cache, f"127.1.0.{number + 1}"
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((self.address, 0))
        self.streams, self.sequence, self.worst_lag, self.is_over, self.template_every = {}, 0, 0, False, 1
        self.held = collections.deque()
        self.sent = collections.defaultdict(collections.Counter)  # packets, by second and name of stream
        self.start()

    def play(self, name, hosts, pps, protocol=17, start=None, seconds=1e9, source=None, flags=0x10):
        """Evenly over one host or several."""
        hosts = [ipaddress.ip_address(host).packed for host in ([hosts] if isinstance(hosts, str) else hosts)]
        start = start or time.time()
        self.streams[name] = {"hosts": hosts, "rate": pps / RATE, "protocol": protocol, "start": start, "end": start + seconds, "flags": flags,
                              "done": 0, "from": start, "source": source and ipaddress.ip_address(source).packed}
        return start

    def end(self, name):
        self.streams[name]["end"] = time.time()

    def export(self, hosts, pps, start, end):
        """Exports now some flows of UDP that a cache has held, one for each host."""
        packets = round(pps * (end - start) / RATE / len(hosts))
        rest = struct.pack("!QQBBHHIIII", int(start * 1000), int(end * 1000), 17, 0, 123, 443, packets, 500 * packets, RATE, 513)
        self.held += [struct.pack("!I", 0x64400000 + random.getrandbits(22)) + ipaddress.ip_address(host).packed + rest for host in hosts]

    def datagram(self, set_id, body, records=0):
        head = struct.pack("!HHIIIHH", 10, 20 + len(body), int(time.time()), self.sequence, 1, set_id, 4 + len(body))
        self.sequence += records
        for to in self.to:
            self.socket.sendto(head + body, to)

    def records(self, name, it, now):
        end = min(now, it["end"])
        due = int((end - it["start"]) * it["rate"]) - it["done"]
        if due <= 0 or self.cache and now - it["from"] < self.cache and now < it["end"]:
            return
        first, it["from"] = it["from"] if self.cache else end, end
        count = min(due, len(it["hosts"])) if self.cache else due
        for n in range(count):
            packets, turn = due // count + (n < due % count), it["done"] + n
            source = it["source"] or struct.pack("!I", 0x64400000 + random.getrandbits(22))
            ports = (123 if it["protocol"] == 17 else 1024 + turn % 60000, 443)
            yield source + it["hosts"][turn % len(it["hosts"])] + struct.pack(
                "!QQBBHHIIII", int(first * 1000), int(end * 1000), it["protocol"], it["flags"], *ports, packets, 500 * packets, RATE, 513)
        it["done"] += due
        for second in range(int(first), int(end) + 1):
            share = (min(end, second + 1) - max(first, second)) / (end - first) if end > first else 1
            self.sent[second][name] += due * RATE * share

    def run(self):
        due, template_at = time.time(), 0
        while not self.is_over:
            now = time.time()
            if now - template_at > self.template_every:
                template_at = now
                self.datagram(2, struct.pack("!HH", 256, len(self.FIELDS)) + b"".join(struct.pack("!HH", *it) for it in self.FIELDS))
            records = [record for name, it in list(self.streams.items()) for record in self.records(name, it, now)]
            records += [self.held.popleft() for _ in range(len(self.held))]
            for first in range(0, len(records), 28):
                self.datagram(256, b"".join(part := records[first:first + 28]), len(part))
            self.worst_lag = max(self.worst_lag, time.time() - due)
            due = max(due + 0.02, time.time())
            sleep_until(due)


class Edge(threading.Thread):
    """Keeps every change of each target's filter at one edge: [(time, rule id or None)]."""

    def __init__(self, cluster, name="enforcer-0"):
        super().__init__(daemon=True)
        self.cluster, self.name, self.changes = cluster, name, {}
        self.start()

    def run(self):
        while True:
            filters = self.cluster.filters(self.name) if self.name in self.cluster.nodes else None
            for target in {*filters, *self.changes} if filters is not None else ():
                changes, rule = self.changes.setdefault(target, []), filters[target]["rule_id"] if target in filters else None
                if not changes or changes[-1][1] != rule:
                    changes.append((time.time(), rule))
            time.sleep(0.1)

    def first(self, target):
        return self.changes[target][0][0] if target in self.changes else None

    def story(self, target, since):
        return "; ".join(f"{at - since:.1f} s {rule or 'none'}" for at, rule in self.changes.get(target, [])) or "never filtered"
