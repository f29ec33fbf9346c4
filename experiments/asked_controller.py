"""A cluster with one controller that is queried while it is short of something."""
import contextlib
import json
import os
import shutil
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

NAME = "controller-2"


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class AskedController(contextlib.ExitStack):
    """Empties `folder` and starts a cluster there. `load` is the options of `floodwall sim`."""

    def __init__(self, binary, folder, load, enforcers):
        super().__init__()
        self.binary, self.cluster, self.load, self.outcomes = binary, f"{folder}/cluster", load, []
        run("ip", "link", "set", "lo", "up")
        shutil.rmtree(folder, ignore_errors=True)
        os.makedirs(folder)
        customers = f"{folder}/customers.csv"
        run(binary, "sim", "--write-customers", customers, *load)
        run(binary, "init", self.cluster, "--customers", customers, "--shards", "2", "--enforcers", str(enforcers))
        self.headers = {"Authorization": "Bearer " + run(binary, "token", self.cluster).strip()}
        nodes = json.loads(run(binary, "nodes", self.cluster, "--json"))
        self.base = next(node["http"] for node in nodes if node["name"] == NAME)

    def start(self):
        """Returns the controller's process id, once the cluster serves."""
        up = self._spawn("up", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        next(line for line in up.stdout if "ready" in line)
        threading.Thread(target=up.stdout.read, daemon=True).start()
        children = run("pgrep", "-P", str(up.pid)).split()
        return next(int(child) for child in children if NAME in Path(f"/proc/{child}/cmdline").read_text())

    def play(self, *floods):
        self._spawn("sim", *self.load, *floods, stdout=subprocess.DEVNULL)

    def ask(self, paths):
        for path in paths:
            threading.Thread(target=self._ask, args=(path,), daemon=True).start()

    def report(self, second, is_starved, usage):
        """Prints what became of the requests that have ended since the last report."""
        outcomes = self.outcomes
        print(f"to {second + 1:3} s{' starved' if is_starved else '':8} {usage}, {outcomes.count(None)} of "
              f"{len(outcomes)} failed, slowest {max(filter(None, outcomes), default=0):.2f} s", flush=True)
        outcomes.clear()

    def _spawn(self, command, *options, **streams):
        process = subprocess.Popen([self.binary, command, self.cluster, *options], **streams)
        self.callback(process.terminate)
        return process

    def _ask(self, path):
        began, request = time.time(), urllib.request.Request(f"{self.base}/api/v1/{path}", headers=self.headers)
        try:
            urllib.request.urlopen(request, timeout=4).read()
            self.outcomes.append(time.time() - began)
        except OSError:
            self.outcomes.append(None)
