#!/usr/bin/env python3
"""How long rules outlive their floods on a real cluster, and what edges cost.

    unshare --net experiments/rule_lifetimes.py target/release/floodwall CASE

A network of its own keeps the ports free and the machine's own packet filter untouched.
"""
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

BINARY, CASE = sys.argv[1:]
FLOOD_SECONDS = 70
# The scenario's extra lines for routers and for floods, and whom to kill how long after the blocks.
QUIET_CASES = {
    "hidden": ("", "", None),
    "exported": ("export_dropped = true", "", None),
    "lossy": ("loss_share = 0.001", "", None),
    "lossy-exported": ("loss_share = 0.001\nexport_dropped = true", "", None),
    "long-flows": ("export_dropped = true", "flow_seconds = 35", None),
    "dead-collector": ("export_dropped = true", "routers = 1", ("collector-0", 10)),
    "dead-bystander": ("export_dropped = true", "routers = 1", ("collector-1", 10)),
    "dead-enforcer": ("", "", ("enforcer-1", 10)),
    "dead-leader": ("", "", ("leader", FLOOD_SECONDS + 30)),
}


class Cluster:
    def __init__(self, folder, enforcers, edge=""):
        self.dir = f"{folder}/cluster"
        self.cli("init", f"--customers={folder}/customers.csv", "--collectors=2", f"--enforcers={enforcers}", "--base-port=20000")
        config = Path(self.dir, "floodwall.toml")
        config.write_text(config.read_text().replace('role = "enforcer"', f'role = "enforcer"\n{edge}'))
        self.token = self.cli("token").strip()
        self.urls = {node["name"]: node["http"] for node in json.loads(self.cli("nodes", "--json"))}
        self.nodes = {name: self.spawn("run", name) for name in self.urls}
        self.api = "controller-0"
        time.sleep(8 + enforcers / 20)

    def cli(self, command, *rest):
        return subprocess.check_output([BINARY, command, self.dir, *rest], text=True, stderr=subprocess.DEVNULL)

    def spawn(self, command, *rest):
        env = dict(os.environ, FLOODWALL_PARENT=str(os.getpid()))
        return subprocess.Popen([BINARY, command, self.dir, *rest], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def ask(self, path, body=None):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        request = urllib.request.Request(f"{self.urls[self.api]}/api/v1/{path}", body and json.dumps(body).encode(), headers)
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))

    def usage(self, role):
        """CPU seconds, children included, and resident MiB."""
        stats = [Path(f"/proc/{node.pid}/stat").read_text().split() for name, node in self.nodes.items() if name.startswith(role)]
        return sum(int(tick) for stat in stats for tick in stat[13:17]) / 100, sum(int(stat[23]) for stat in stats) / 256 / len(stats)


def quiet(folder, routers, flood, kill):
    scenario = Path(folder, "scenario.toml")
    scenario.write_text(f"seconds = 240\n[routers]\nrecords_per_second = 20000\n{routers}\n"
                        f"[[flood]]\ncount = 20\nstart = 8\nstart_within = 2\nseconds = {FLOOD_SECONDS}\n{flood}\n")
    subprocess.check_output([BINARY, "sim", "--scenario", scenario, "--write-customers", f"{folder}/customers.csv"])
    cluster = Cluster(folder, 2)
    sim = cluster.spawn("sim", "--scenario", scenario)
    while not cluster.ask("rules")["rules"]:
        time.sleep(0.1)
    if kill:
        time.sleep(kill[1])
        victim = cluster.ask("status")["leader"] if kill[0] == "leader" else kill[0]
        cluster.nodes[victim].kill()
        cluster.api = "controller-1" if victim == "controller-0" else "controller-0"
        time.sleep(5)
    while sim.poll() is None and (held := cluster.ask("rules")["rules"]):
        time.sleep(1)
    sim.kill()
    # A flood at twice the limit proves itself in half a second, or else with its first long records.
    proof = 35 if "flow_seconds" in flood else 0.5
    ended = cluster.ask("rules/history")["rules"]
    after = sorted(round((rule["ended_at"] - rule["detected_at"]) / 1000 + proof - FLOOD_SECONDS, 1) for rule in ended)
    print(f"{CASE}: {len(after)} withdrawn {after[:1]} to {after[-1:]} s after their floods")
    if len(after) != 20:
        print(f"  {len(held)} held: { {rule['live']['held'] for rule in held} }")


def cost(folder, kind, enforcers, rules):
    Path(folder, "customers.csv").write_text("customer,prefix\nacme,198.18.0.0/15\n")
    cluster = Cluster(folder, enforcers, f'edge.kind = "{kind}"')
    for index in range(rules):
        cluster.ask("rules", {"target": f"198.18.{index // 250}.{index % 250}", "protocols": ["udp"]})
    time.sleep(5)
    before = cluster.usage("enforcer")[0]
    time.sleep(20)
    cpu, memory = cluster.usage("enforcer")
    for index in range(20):
        cluster.ask("rules", {"target": f"198.19.0.{index}"})
        time.sleep(0.37)
    delays = [rule["installed_at"] - rule["acknowledged_at"] for rule in cluster.ask("rules")["rules"][-20:]]
    print(f"{CASE}: idle {(cpu - before) / 20:.3f} cores in all, {memory:.1f} MiB each; "
          f"one more rule in {statistics.median(delays)} ms, at most {max(delays)}")


subprocess.check_call(["ip", "link", "set", "lo", "up"])
if len(json.loads(subprocess.check_output(["ip", "--json", "link", "show", "up"]))) > 1:
    sys.exit("run this under `unshare --net`")
if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        if CASE in QUIET_CASES:
            quiet(folder, *QUIET_CASES[CASE])
        else:  # such as simulated:400:1000 or nftables:1:3000
            kind, enforcers, rules = CASE.split(":")
            cost(folder, kind, int(enforcers), int(rules))
