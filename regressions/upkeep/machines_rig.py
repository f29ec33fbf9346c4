"""A cluster on three machines, each a folder with an address of its own on loopback, and the manual's steps for its upkeep.

Standard library only. Needs root and `ip`. It moves the process into a network namespace of its own.
"""

import ctypes
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from load_rig import EdgeWatcher, Traffic, record  # noqa: F401
from rig import broken, finish  # noqa: F401

CONTROL = "--control" in sys.argv
HOSTS = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,200k\n"
sys.excepthook = lambda kind, error, trace: (sys.__excepthook__(kind, error, trace), print(f"NOT JUDGED: {error!r}", flush=True), os._exit(2))


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def wait_for(test, seconds, every=0.2):
    deadline = time.time() + seconds
    while not (answer := test()) and time.time() < deadline:
        time.sleep(every)
    return answer


def need(test, seconds, what):
    return wait_for(test, seconds) or broken(f"{what}: not within {seconds} s")


def read(path):
    with open(path) as file:
        return file.read()


def write(path, text):
    with open(path, "w") as file:
        file.write(text)


def edit(path, change):
    write(path, change(read(path)))


class Machines:
    """Each machine has a controller, a replica of each shard, and its own copy of the program. The first ones have the rest."""

    def __init__(self, customers=CUSTOMERS, collectors=1, enforcers=1, shards=1, config=None, program=None):
        ctypes.CDLL(None).unshare(0x40000000) and broken("cannot make a network namespace")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.binary, self.root = program or os.path.abspath(sys.argv[1]), tempfile.mkdtemp(prefix="floodwall-machines-")
        self.dir, self.processes, self.env = self.root + "/cluster", {}, {}
        hosts = "".join(f'[[host]]\naddress = "{host}"\ncontroller = true\naggregators = {shards}\n'
                        f"collectors = {int(number < collectors)}\nenforcers = {int(number < enforcers)}\n" for number, host in enumerate(HOSTS))
        write(self.root + "/hosts.toml", 'exporters = ["127.0.0.0/8"]\n' + hosts)
        write(self.root + "/customers.csv", customers)
        self.must("init", "--customers", self.root + "/customers.csv", "--inventory", self.root + "/hosts.toml", "--shards", shards)
        if config:
            edit(self.dir + "/floodwall.toml", config)
            self.must("bundle")

    def __enter__(self):
        self.ship()
        self.start()
        self.wait_ready()
        return self

    def __exit__(self, *_):
        self.stop(how=signal.SIGKILL)
        os.environ.get("KEEP") or shutil.rmtree(self.root, ignore_errors=True)

    def run(self, command, *rest, dir=None):
        """The exit status, and all that it printed."""
        done = subprocess.run([self.binary, command, dir or self.dir, *map(str, rest)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        return done.returncode, done.stdout.strip()

    def must(self, command, *rest, **more):
        code, said = self.run(command, *rest, **more)
        return said if code == 0 else broken(f"{command} failed: {said}")

    def ship(self):
        """Copies every bundle to its machine, as rsync does."""
        self.nodes, self.token = {it["name"]: it for it in json.loads(self.must("nodes", "--json"))}, self.must("token")
        for host in {it["host"] for it in self.nodes.values()}:
            subprocess.run(["cp", "-a", "-T", f"{self.dir}/hosts/{host}", f"{self.root}/{host}"], check=True)
            os.path.lexists(self.program(host)) or os.symlink(self.binary, self.program(host))

    def program(self, host):
        return f"{self.root}/floodwall-on-{host}"

    def install(self, *hosts, program=None):
        """Puts another build on these machines, or on all: the same program with one more byte."""
        if not program:
            self.builds = getattr(self, "builds", 0) + 1
            shutil.copy(self.binary, program := f"{self.root}/build-{self.builds}")
            with open(program, "ab") as file:
                file.write(bytes(self.builds))
        for host in hosts or {it["host"] for it in self.nodes.values()}:
            os.symlink(program, self.root + "/draft")
            os.rename(self.root + "/draft", self.program(host))
        return program

    def role(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def on(self, *hosts):
        return [name for name, node in self.nodes.items() if node["host"] in hosts]

    def data(self, name):
        return f"{self.root}/{self.nodes[name]['host']}/data/{name}"

    def start(self, *names):
        for name in names or self.nodes:
            host = self.nodes[name]["host"]
            with open(f"{self.root}/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen([self.program(host), "run", f"{self.root}/{host}", name], stdout=log, stderr=log, env=os.environ | self.env)

    def stop(self, *names, how=signal.SIGTERM):
        some = [self.processes[name] for name in names or self.processes]
        [it.send_signal(how) for it in some]
        [it.wait() for it in some]

    def lose(self, *hosts):
        """These machines stop, and their disks are gone."""
        self.stop(*self.on(*hosts), how=signal.SIGKILL)
        for host in hosts:
            shutil.rmtree(f"{self.root}/{host}")

    def dead(self):
        return [name for name, it in self.processes.items() if it.poll() is not None]

    def wait_ready(self, *names, seconds=90):
        for name in names or self.nodes:
            wait_for(lambda: self.ask(name, "/healthz")[0] == 200, seconds) or broken(f"{name} is not ready: {self.log(name)[-400:]}")

    def log(self, name):
        return read(f"{self.root}/{name}.log")

    def ask(self, name, path, body=None, method=None, timeout=5):
        """(status, JSON or text). The status is 0 if no answer came."""
        connection = http.client.HTTPConnection(self.nodes[name]["http"].removeprefix("http://"), timeout=timeout)
        try:
            connection.request(method or ("GET" if body is None else "POST"), path, None if body is None else json.dumps(body),
                               {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
            reply = connection.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text[:1] == "{" else text
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def api(self, path, body=None, method=None, seconds=20):
        deadline = time.time() + seconds
        while True:
            for name in self.role("controller"):
                code, reply = self.ask(name, "/api/v1" + path, body, method)
                if code not in (0, 503):
                    return reply
            if time.time() > deadline:
                return {"error": reply}
            time.sleep(0.2)

    def rules(self):
        return {rule["target"]: rule for rule in self.api("/rules")["rules"]}

    def filters(self, name="enforcer-0"):
        code, reply = self.ask(name, "/api/v1/filters")
        return {it["target"]: it for it in reply["filters"]} if code == 200 else None

    def problems(self):
        return [line for line in self.run("status")[1].splitlines() if line.startswith("problem")]

    def saved(self, since, until=None):
        """The records of each minute that is saved and has any, by its start."""
        minutes = {at: self.api(f"/minutes/{at}", seconds=3) for at in range(int(since) // 60 * 60, int(until or time.time()), 60)}
        return {at: it["total"]["records"] for at, it in minutes.items() if it.get("saved") and it["total"]["records"]}

    def await_saved(self, since, count):
        return need(lambda: len(it := self.saved(since)) >= count and it, 60 * count + 60, f"{count} saved minutes")

    def backup(self, name="backup.tar"):
        say(self.must("backup", "-o", path := f"{self.root}/{name}"))
        return path

    def restore(self, backup, replace=()):
        """Steps 1 to 4 of the manual. `replace` has pairs of a machine that is gone and its successor."""
        self.stop(*self.role("controller"))
        said = self.must("restore", "--from", backup)
        for old, new in replace:
            self.must("replace", old, new)
        say(self.must("restore", "--from", backup) if replace else said)
        self.stop()
        self.ship()
        self.start()
        self.wait_ready()

    def finish_restore(self):
        """Steps 5 and 7, without the new backup."""
        say(said := self.must("plan", "diff"))
        say(self.must("plan", "pull") if "0 added, 0 removed, 0 changed" in said else self.must("reload", "--force"))
        for folder in os.listdir(self.dir + "/hosts"):
            shutil.rmtree(f"{self.dir}/hosts/{folder}/data", ignore_errors=True)
        subprocess.run(f"rm -rf {self.root}/127.*/data/*/before-*", shell=True, check=True)


def clock(epochs):
    return ", ".join(time.strftime("%H:%M", time.gmtime(it)) for it in sorted(epochs)) or "none"


def setting(key, value):
    return lambda text: re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", text)
