"""Backs a cluster of three machines up under floods and changes, and restores that twice.

usage: backups.py PROGRAM

The first restore finds every disk as it was, and must keep the newer minutes. Before the second, every disk and the cluster's folder
are lost. Each must bring back all rules, audit entries, attacks and saved minutes that were acknowledged before the backup began.
"""

import itertools
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from typing import Any

from edges_rig import need, own_network, sh
from load_rig import Traffic, record

PROGRAM, HOSTS = os.path.abspath(sys.argv[1]), ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,100k\nbolt,198.19.0.0/16,100k\n"


class Machines:
    def __init__(self, root: str) -> None:
        self.root, self.dir, self.processes = root, root + "/cluster", {}
        tables = "".join(f'[[host]]\naddress = "{host}"\ncontroller = true\naggregators = 2\ncollectors = 1\nenforcers = 1\n' for host in HOSTS)
        for name, text in (("hosts.toml", 'exporters = ["127.0.0.0/8"]\n' + tables), ("customers.csv", CUSTOMERS)):
            with open(f"{root}/{name}", "w") as out:
                out.write(text)
        self.cli("init", "--customers", root + "/customers.csv", "--inventory", root + "/hosts.toml", "--shards", "2")
        self.nodes = {node["name"]: node for node in json.loads(self.cli("nodes", "--json"))}

    def cli(self, command: str, *rest: str) -> str:
        done = subprocess.run([PROGRAM, command, self.dir, *rest], capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def start(self) -> None:
        for host in HOSTS:
            sh("cp", "-a", "-T", f"{self.dir}/hosts/{host}", f"{self.root}/{host}")
        for name, node in self.nodes.items():
            with open(f"{self.root}/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen([PROGRAM, "run", f"{self.root}/{node['host']}", name], stderr=log)
        self.token = self.cli("token").strip()
        need(lambda: all(node["ready"] for node in self.get("/status").get("nodes", [{"ready": False}])), 120, "every node serves")

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def get(self, path: str) -> Any:
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.dir + "/secrets/authority.crt"))
        request = urllib.request.Request(self.nodes["controller-0"]["http"] + "/api/v1" + path, headers={"Authorization": "Bearer " + self.token})
        try:
            return json.load(urllib.request.build_opener(tls, urllib.request.ProxyHandler({})).open(request, timeout=10))
        except OSError:
            return {}

    def acknowledged(self, first_minute: int) -> set[str]:
        minutes = (self.get(f"/minutes/{at}?by=host") for at in range(first_minute, int(time.time()), 60))
        facts = [("minute", it["epoch"], it["total"], it["rows"]) for it in minutes if it.get("saved")]
        facts += [("rule", it["id"], it["target"]) for it in need(lambda: self.get("/rules"), 30, "the rules")["rules"]]
        facts += [("attack", it["id"]) for it in need(lambda: self.get("/attacks?limit=1000"), 30, "the attacks")["attacks"]]
        facts += [("audit", it) for it in self.cli("audit", "--json", "-n", "0").replace(",\n", "\n").splitlines() if '"subject"' in it]
        time.sleep(0.5)
        return {json.dumps(fact) for fact in facts}


def play(machines: Machines) -> bool:
    machines.start()
    first_minute, is_over, file = int(time.time()) // 60 * 60, threading.Event(), machines.root + "/backup.tar"
    traffic = [Traffic(machines, f"198.{18 + number}.200.1", number, number) for number in range(2)]

    def change() -> None:
        for number in itertools.takewhile(lambda _: not is_over.wait(0.1), itertools.count()):
            machines.cli("rules", "add", f"198.19.{number // 250}.{number % 250 + 1}")
            if number % 20 == 0:
                traffic[0].play(str(number), [record(f"198.18.{number // 20}.7", samples=4)])
                machines.cli("customer", "set", f"new-{number}", f"100.64.{number // 20}.0/24")

    writer = threading.Thread(target=change)
    writer.start()
    minutes = lambda facts: sum(fact.startswith('["minute"') for fact in facts)
    before = need(lambda: minutes(it := machines.acknowledged(first_minute)) >= 2 and it, 240, "two saved minutes")
    machines.processes["aggregator-1-0"].kill()
    print(machines.cli("backup", "-o", file))
    is_over.set()
    writer.join()
    newer = need(lambda: minutes(it := machines.acknowledged(first_minute)) > minutes(before) and it, 120, "a newer minute")
    right = True
    for is_all_lost in (False, True):
        machines.stop()
        for folder in ["cluster", *HOSTS] if is_all_lost else []:
            shutil.rmtree(f"{machines.root}/{folder}")
        print(machines.cli("restore", "--from", file))
        machines.start()
        wanted = before | {fact for fact in newer if not is_all_lost and fact.startswith(('["minute"', '["attack"'))}
        lost = wanted - machines.acknowledged(first_minute)
        print(f"of {len(wanted)} acknowledged facts, {minutes(wanted)} of them minutes, these are lost: {sorted(lost)[:5]}")
        right &= not lost
    return right


own_network()
for address in HOSTS:
    sh("ip", "address", "add", address, "dev", "lo")
with tempfile.TemporaryDirectory() as temporary:
    cluster = Machines(temporary)
    try:
        sys.exit(0 if play(cluster) else 1)
    finally:
        cluster.stop()
