"""A loopback cluster with a simulated edge, and one steady sFlow router that samples 1 in 1,000."""

import ipaddress
import json
import random
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

BINARY, CONTROL = str(Path(sys.argv[1]).resolve()), "--control" in sys.argv
RATE = 1000


class NotJudged(Exception):
    pass


def until(what, test, seconds=30):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(0.1)
    raise NotJudged(f"{what} did not happen in {seconds} s")


class Router(threading.Thread):
    """Exports each entry of `flows`, which is (IPv4 network, packets a second, protocol, source port, length), before any filter."""

    def __init__(self, ports):
        super().__init__(daemon=True)
        self.ports, self.flows, self.samples = ports, {}, 0

    def sample(self, network, protocol, port, length):
        network = ipaddress.ip_network(network)
        to = network[random.randrange(network.num_addresses)].packed
        ports = struct.pack("!HH", port, random.randint(1024, 65535))
        rest = struct.pack("!IIBBHHH", 1, 1, 0x50, 0x10, 1000, 0, 0) if protocol == 6 else struct.pack("!HH", length - 20, 0)
        ip = struct.pack("!BBHHHBBHI", 0x45, 0, length, 1, 0, 60, protocol, 0, random.randrange(32 << 24, 64 << 24)) + to
        frame = b"\2" * 12 + b"\x08\0" + ip + ports + rest
        record = struct.pack("!IIII", 1, length + 18, 4, len(frame)) + frame + bytes(-len(frame) % 4)
        self.samples += 1
        body = struct.pack("!10I", self.samples, 512, RATE, self.samples * RATE % 2**32, 0, 512, 9, 1, 1, len(record)) + record
        return struct.pack("!II", 1, len(body)) + body

    def run(self):
        sock, owed, sequence = socket.socket(type=socket.SOCK_DGRAM), {}, 0
        began = last = time.time()
        while True:
            time.sleep(0.02)
            now, samples = time.time(), []
            for name, (network, pps, *shape) in list(self.flows.items()):
                owed[name] = owed.get(name, 0) + pps / RATE * min(now - last, 0.1)
                samples += [self.sample(network, *shape) for _ in range(int(owed[name]))]
                owed[name] %= 1
            last = now
            for first in range(0, len(samples), 10):
                some, sequence = samples[first:first + 10], sequence + 1
                head = struct.pack("!II4sIIII", 5, 1, bytes([127, 0, 0, 1]), 0, sequence, int((now - began) * 1000) + 10**7, len(some))
                for port in self.ports:
                    sock.sendto(head + b"".join(some), ("127.0.0.1", port))


class Cluster:
    def __init__(self, folder, customers):
        self.dir, self.enforcer = Path(folder) / "cluster", 7414
        (Path(folder) / "customers.csv").write_text(customers)
        subprocess.run([BINARY, "init", self.dir, "--customers", Path(folder) / "customers.csv", "--collectors", "1"], check=True, capture_output=True)
        self.up()
        self.token = self.run("token").strip()
        self.router = Router([7413])
        self.router.start()

    def up(self):
        log = self.dir.parent / "up.log"
        self.process = subprocess.Popen([BINARY, "up", self.dir], stdout=log.open("w"), stderr=subprocess.STDOUT)
        until("the cluster's start", lambda: "ready" in log.read_text(), 90)

    def down(self):
        self.process.terminate()
        self.process.wait()

    def attempt(self, command, *words):
        return subprocess.run([BINARY, command, self.dir, *map(str, words)], capture_output=True, text=True)

    def run(self, command, *words):
        done = self.attempt(command, *words)
        if done.returncode:
            raise NotJudged(f"`{command}` failed: {done.stderr.strip()}")
        return done.stdout

    def get(self, path, port=7400):
        request = urllib.request.Request(f"http://127.0.0.1:{port}/api/v1/{path}", headers={"Authorization": f"Bearer {self.token}"})
        return json.load(urllib.request.urlopen(request, timeout=20))

    def filters(self):
        return self.get("filters", self.enforcer)["filters"]

    def filtered(self, address):
        inside = lambda network: ipaddress.ip_address(address) in ipaddress.ip_network(network)
        return any(inside(one["target"]) and not any(map(inside, one.get("except") or [])) for one in self.filters())

    def open_during(self, address, action, after=4):
        """The seconds for which the edge has no filter on the address, while the action runs and shortly afterwards."""
        thread = threading.Thread(target=action)
        thread.start()
        unfiltered, last, end = 0, time.time(), None
        while not end or last < end:
            time.sleep(0.05)
            filtered, now = self.filtered(address), time.time()
            unfiltered, last = unfiltered + (0 if filtered else now - last), now
            end = end or (None if thread.is_alive() else now + after)
        return unfiltered


def judge(customers, steps):
    """Runs `steps`, which returns whether the answer was right and a sentence."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        cluster = Cluster.__new__(Cluster)
        try:
            cluster.__init__(folder, customers)
            right, words = steps(cluster)
            verdict, code = (f"right: {words}", 0) if right else (f"WRONG: {words}", 1)
        except (NotJudged, OSError) as trouble:
            verdict, code = f"NOT JUDGED: {trouble}", 2
        finally:
            if hasattr(cluster, "process"):
                cluster.down()
    print(verdict)
    sys.exit(code)
