"""Upgrades a cluster under floods from one release to the next, with one fault each time.

usage: upgrades.py OLD NEW [FAULT...]

NEW is built after `make-successor`. Each node has its own path to the program, as if on its own machine. Four routers send
all the while, and a flood begins every 200 ms from before the upgrade until after it. No filter may lapse, every flood must be
blocked within 5 s, nothing else may be, and the saved minutes must add up to what was sent.
"""

import os
import signal
import subprocess
import sys
import time

import edges_rig
from edges_rig import need, wait_for
from load_rig import EdgeWatcher, Traffic, record

OLD, NEW = map(os.path.abspath, sys.argv[1:3])
CUSTOMERS = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,1G,1G\n"
AWAY = ["controller-2", "controller-0", "aggregator-0-1", "enforcer-1"]
FAULTS = ["none", "missing", "refused", "early"] + [f"{how}:{node}" for how in ("down", "cut", "killed") for node in AWAY]


class Cluster(edges_rig.Cluster):
    def install(self, program: str, *names: str) -> None:
        for name in names or self.nodes:
            os.symlink(program, f"{self.root}/draft")
            os.rename(f"{self.root}/draft", f"{self.root}/{name}")

    def start(self, name: str) -> None:
        with open(f"{self.root}/{name}.log", "a") as log:
            # Its group marks its packets for `cut`.
            self.processes[name] = subprocess.Popen([f"{self.root}/{name}", "run", self.dir, name], stdout=log, stderr=log, group=self.group(name))

    def group(self, name: str) -> int:
        return 5000 + list(self.nodes).index(name)

    def cut(self, name: str) -> None:
        """Drops all that the node sends, but for its HTTP answers."""
        rule = f"meta skgid {self.group(name)} tcp sport != {self.address(name)[1]} drop"
        edges_rig.sh("nft", "-f", "-", input=f"table ip cut {{\nchain out {{\ntype filter hook output priority 0; {rule}\n}}\n}}\n")

    def upgrade(self, *options: str) -> subprocess.Popen:
        return subprocess.Popen([NEW, "upgrade", self.dir, *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def running(self, program: str) -> set[str]:
        return {name for name, it in self.processes.items() if it.poll() is None and os.readlink(f"/proc/{it.pid}/exe") == program}

    def expect_refusal(self, words: str) -> None:
        command = self.upgrade()
        said = command.communicate()[0]
        print("  " + " ".join(said.split()))
        time.sleep(4)
        assert command.returncode == 1 and words in said and not self.running(NEW), "it was not refused"


def prepare(cluster: Cluster, how: str, node: str) -> list[str]:
    """Installs the new program, and returns the options with which the upgrade goes ahead."""
    cluster.install(NEW)
    if how == "missing":
        cluster.install(OLD, "collector-1")
        cluster.expect_refusal("collector-1: its machine has")
        cluster.install(NEW)
    elif how == "refused":
        cluster.edit(lambda text: text + "bolt,no prefix\n", "customers.csv")
        cluster.expect_refusal("refuses its files")
        cluster.edit(lambda _: CUSTOMERS, "customers.csv")
    elif how == "early":
        cluster.stop("controller-1")
        cluster.start("controller-1")
        need(lambda: "controller-1 runs 99.0.0" in cluster.run("status"), 30, "status names the early node")
        time.sleep(4)
        assert cluster.running(NEW) == {"controller-1"}, "others followed a node that had only restarted"
    elif how == "down":
        cluster.signal(node, signal.SIGKILL)
        cluster.expect_refusal(f"{node}: it is down")
        return ["--without", node]
    return []


def saved_records(cluster: Cluster, first: float, last: float) -> int:
    total = 0
    for minute in range(int(first) // 60 * 60, int(last) + 1, 60):
        total += need(lambda at=minute: (it := cluster.api(f"/minutes/{at}", seconds=90)).get("saved") and it, 240, "a saved minute")["total"]["records"]
    return total


def play(fault: str) -> bool:
    (how, _, node), cluster = fault.partition(":"), Cluster(CUSTOMERS, edges=(None, None), collectors=2)
    cluster.install(OLD)
    with cluster:
        began, floods = time.time(), {}
        routers = [Traffic(cluster, "198.18.200.1", number, number % 2) for number in range(4)]
        edge = EdgeWatcher(cluster)

        def flood() -> None:
            host = f"198.18.{len(floods)}.7"
            floods[host + "/32"] = min(router.play(host, [record(host)]) for router in routers)

        time.sleep(8)
        flood()
        need(cluster.rules, 30, "a first rule")
        command = cluster.upgrade(*prepare(cluster, how, node))
        said = command.stdout.readline()
        assert "change to 99.0.0" in said, said + command.stdout.read()
        if how == "cut":
            cluster.cut(node)
        for _ in range(40):
            flood()
            time.sleep(0.2)
            if how == "killed" and cluster.processes[node].poll() is None and cluster.running(NEW):
                cluster.signal(node, signal.SIGKILL)
        if node:
            cluster.add("198.18.250.1")
            floods["198.18.250.1/32"] = time.time()
            edges_rig.sh("nft", "flush", "ruleset")
        if how in ("down", "killed"):
            # One that was down comes back with the old program, so only a refusal can tell it of the order.
            cluster.install(OLD if how == "down" else NEW, node)
            cluster.start(node)
            time.sleep(2)
            cluster.install(NEW, node)
        assert command.wait() == 0, command.stdout.read()
        need(lambda: cluster.api("/upgrade")["waiting_for"] == [] and cluster.running(NEW) == set(cluster.nodes), 60, "every node changes")
        wait_for(lambda: all(map(edge.first, floods)), 20)
        for router in routers:
            router.sources.clear()
        ended = time.time() + 1
        time.sleep(ended // 60 * 60 + 60 - time.time())
        for router in routers:
            router.is_over = True
            router.join()
        edge.is_over = True
        sent = sum(sum(router.router.packets.values()) for router in routers)
        counted = saved_records(cluster, began, time.time())
        slowest = max((edge.first(target) or float("inf")) - at for target, at in floods.items())
        lapsed = [target for target, changes in edge.changes.items() if not all(held for _, held in changes)]
        false = set(edge.changes) - set(floods)
        print(f"{fault}: {len(floods)} floods, the slowest blocked in {slowest:.2f} s; lapsed {lapsed}; false {false or []}; counted {counted} of {sent}")
        return slowest <= 5 and not lapsed and not false and counted == sent


edges_rig.own_network()
verdicts = [play(fault) for fault in sys.argv[3:] or FAULTS]
sys.exit(0 if all(verdicts) else 1)
