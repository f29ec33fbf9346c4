"""A cluster of real processes that can be killed, paused, cut off, given other disks and wrong clocks.

Standard library only. `private_network()` moves the script into a network namespace of its own (it needs root, `unshare`
and `ip`), so that the cuts, which are nft rules, touch nothing else.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
import load_rig

FIRST_GROUP = 41000
RATE = load_rig.RATE
IS_PRIVATE = "FLOODWALL_CHECK_HAS_OWN_NETWORK"


def finish(right, figure):
    print(("right: " if right else "WRONG: ") + figure)
    sys.exit(0 if right else 1)


def broken(why):
    print("NOT JUDGED: " + why)
    sys.exit(2)


def is_control():
    return "--control" in sys.argv


def _unjudged(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    print(f"NOT JUDGED: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = _unjudged


def private_network():
    if os.environ.get(IS_PRIVATE):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    if not (shutil.which("unshare") and shutil.which("nft")) or subprocess.run(["unshare", "-n", "true"]).returncode:
        broken("it needs nft and a network namespace of its own")
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, IS_PRIVATE: "1"})


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def wait_for(test, seconds, every=0.05):
    deadline = time.time() + seconds
    while True:
        value = test()
        if value or time.time() > deadline:
            return value
        time.sleep(every)


class Cluster(load_rig.Cluster):
    def __init__(self, *arguments, **named):
        super().__init__(*arguments, **named)
        os.mkdir(self.root + "/skew")
        self.cuts, self.lock, self.can_cut = set(), threading.Lock(), bool(os.environ.get(IS_PRIVATE))
        self.groups = {name: FIRST_GROUP + number for number, name in enumerate(self.nodes)}
        self.peer_ports, name = {}, None
        with open(self.dir + "/floodwall.toml") as file:
            for line in file:
                if line.startswith("name = "):
                    name = line.split('"')[1]
                elif line.startswith("peer_port = "):
                    self.peer_ports[name] = int(line.split("=")[1])
        if self.can_cut:
            self.filter_packets()

    def start(self, name):
        env = {**os.environ, **self.env, "FLOODWALL_CLOCK_SKEW_DIR": self.root + "/skew",
               "SLOW_SYNC_FILE": f"{self.root}/{name}.sync-ms"}
        with open(f"{self.root}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([self.binary, "run", self.dir, name], stdout=log, stderr=log, env=env,
                                                    group=self.groups[name] if self.can_cut else None)

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def pause(self, name):
        self.signal(name, signal.SIGSTOP)

    def resume(self, name):
        self.signal(name, signal.SIGCONT)

    def is_healthy(self, name):
        return self.ask(name, "/healthz", timeout=1)[0] == 200

    def skew(self, name, ms):
        with open(f"{self.root}/{name}.skew", "w") as out:
            out.write(str(ms))
        os.rename(f"{self.root}/{name}.skew", f"{self.root}/skew/{name}")

    def copy_disk(self, name):
        """As a snapshot would, by holding the node still meanwhile."""
        self.pause(name)
        shutil.rmtree(f"{self.root}/{name}.old", ignore_errors=True)
        shutil.copytree(self.nodes[name]["data_dir"], f"{self.root}/{name}.old")
        self.resume(name)

    def change_disk(self, name, disk):
        """`disk` is own, old or empty."""
        if disk != "own":
            shutil.rmtree(self.nodes[name]["data_dir"], ignore_errors=True)
        if disk == "old" and os.path.exists(f"{self.root}/{name}.old"):
            shutil.copytree(f"{self.root}/{name}.old", self.nodes[name]["data_dir"])

    def cut(self, senders, receivers, both_ways=True):
        """Returns what `heal` takes."""
        key = object()
        pairs = {(key, a, b) for a in senders for b in receivers if a != b}
        pairs |= {(key, b, a) for _, a, b in pairs if both_ways}
        with self.lock:
            self.cuts |= pairs
            self.filter_packets()
        return pairs

    def heal(self, pairs=None):
        with self.lock:
            self.cuts -= set(self.cuts) if pairs is None else pairs
            self.filter_packets()

    def filter_packets(self):
        """Each connection is marked with the group of the node that opened it. Packets are dropped on arrival."""
        assert self.can_cut, "call private_network() first"
        drops = []
        for sender, receiver in {pair[1:] for pair in self.cuts}:
            for client, server, side in ((sender, receiver, "dport"), (receiver, sender, "sport")):
                if server in self.peer_ports:
                    drops.append(f"tcp {side} {self.peer_ports[server]} ct mark {self.groups[client]} drop")
        marks = ", ".join(f"{group} : {group}" for group in self.groups.values())
        text = ("table ip cuts\ndelete table ip cuts\ntable ip cuts {\n"
                "chain flows { type filter hook output priority raw; meta l4proto udp notrack; }\n"
                f"chain opened {{ type filter hook output priority 0\ntcp flags == syn ct mark set meta skgid map {{ {marks} }}; }}\n"
                "chain arrived { type filter hook input priority 0; meta l4proto udp accept\n" + "\n".join(drops) + "\n}\n}\n")
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def call(self, name, method, path, body=None, token=None, timeout=15, key=None):
        """(status, answer). The status is -1 if the request was never sent, and 0 if no answer came."""
        connection = http.client.HTTPConnection(*self.address(name), timeout=timeout)
        try:
            try:
                connection.connect()
            except OSError as error:
                return -1, repr(error)
            connection.request(method, "/api/v1" + path, None if body is None else json.dumps(body),
                               {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {}))
            reply = connection.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text[:1] == "{" else text
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def get(self, path, timeout=7):
        """The first 200 from a running controller, or None."""
        for name in self.role("controller"):
            code, answer = self.call(name, "GET", path, timeout=timeout)
            if code == 200:
                return answer

    def rule(self, target):
        """The listed rule, False if there is none, None if no controller can tell."""
        answer = self.get("/rules")
        return answer and next((rule for rule in answer["rules"] if rule["target"] == target), False)


class Drops(threading.Thread):
    """Posts to an enforcer, ten times a second, that it dropped `rates[target]` packets a second."""

    def __init__(self, cluster, enforcer):
        super().__init__(daemon=True)
        self.cluster, self.enforcer, self.rates, self.total = cluster, enforcer, {}, 0
        self.start()

    def run(self):
        due = time.time()
        while True:
            drops = [{"target": target, "packets": pps // 10, "bytes": pps * 10} for target, pps in list(self.rates.items())]
            if drops and self.cluster.call(self.enforcer, "POST", "/drops", {"drops": drops}, timeout=1)[0] in (200, 204):
                self.total += sum(drop["packets"] for drop in drops)
            due = max(due + 0.1, time.time())
            sleep_until(due)
