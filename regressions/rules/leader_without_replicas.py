"""A leader that hears no replica must not keep the other two controllers, which hear all of them, from doing its work.

Input (as root, in a network namespace of this script's own; needs nft): a budget of 2, and two rules whose floods have
just ended. The links between the leading controller and the three aggregators are cut. All other links work. Five
seconds later a flood at twice the limit begins beside one of the rules, so it needs a cover.
Right: that flood is filtered within 3 s (10 are allowed), and the other rule goes 60 to 65 s after its flood (80 are
allowed). The control cuts a follower off in the same way.
"""

import os
import re
import shutil
import subprocess
import time

from rules_rig import (
    CONTROL,
    Cluster,
    Traffic,
    broken,
    finish,
    own_namespaces,
    record,
    took,
    wait_for,
)

if os.geteuid() or not shutil.which("nft"):
    broken("this needs root and nft")
own_namespaces()
GROUP = 5000


class Grouped(Cluster):
    """The aggregators run in a group of their own, by which a packet filter can tell them."""

    def start(self, name):
        with open(f"{self.root}/{name}.log", "a") as log:
            group = GROUP if name.startswith("aggregator") else None
            self.processes[name] = subprocess.Popen([self.binary, "run", self.dir, name], stdout=log, stderr=log, group=group)


with Grouped(settings={"budget": 2}) as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(8)
    traffic.play("floods", [record("198.18.0.6", samples=4), record("198.18.99.1", samples=4)])
    time.sleep(3)
    traffic.end("floods")
    over_at, leader = time.time(), cluster.leader()
    if len(cluster.rules()) != 2:
        broken("the floods got no rules")
    follower = next(name for name in cluster.role("controller") if name != leader)
    with open(cluster.dir + "/floodwall.toml") as file:
        port = re.search(rf'(?s)name = "{follower if CONTROL else leader}".*?peer_port = (\d+)', file.read())[1]
    cut = f"table inet cut {{\n chain out {{\n type filter hook output priority 0; meta skgid {GROUP} tcp dport {port} drop\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=cut, text=True, check=True)
    time.sleep(5)
    traffic.play("flood", [record("198.18.0.7", samples=4)])
    blocked = wait_for(lambda: {"198.18.0.6/31", "198.18.0.7/32"} & set(cluster.held()), 40)
    alerts = len(cluster.alerts())
    ended = wait_for(lambda: "198.18.99.1/32" not in cluster.held(), over_at + 110 - time.time(), 0.5)
    ended = ended and time.time() - over_at
    listing = cluster.ask(follower, "/api/v1/rules")[1]["rules"]
    print("the leader was", leader, "and is", cluster.leader(), [cluster.ask(name, "/healthz")[0] for name in cluster.role("controller")])
    print("at", follower, {rule["target"]: (rule["live"]["quiet_seconds"], rule["live"]["held"]) for rule in listing if rule["live"]})
finish(blocked is not None and blocked <= 10 and ended is not None and ended <= 80,
       f"the new flood was filtered {took(blocked, 40)}, with {alerts} alerts; the quiet rule ended {took(ended, 110)}")
