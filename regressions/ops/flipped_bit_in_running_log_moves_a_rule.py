"""One flipped bit in ONE running controller's raft.redb moves an acknowledged rule to another customer's address.

Input: a customer file of 100,000 rows, so that the log is larger than redb's cache. An operator blocks acme's 198.18.77.7.
One bit of that entry flips on one controller's disk while it runs (198.18 -> 198.19, which is bolt's). Another rule is added, and
the controllers are later restarted one at a time, until that one leads. The page must be out of redb's cache, so it makes up to 15 clusters.

Right (P3, B18; docs/failures.md: "A damaged database is set aside ... and refilled"): every controller lists 198.18.77.7, the edge
drops it, and nobody blocks 198.19.77.7.
With --control the same bit flips while that controller is stopped.
"""

import random
import re
import socket
import time

from ops_rig import CONTROL, CUSTOMERS, Cluster, NotJudged, judge, say, until

VICTIM, INNOCENT = "198.18.77.7", "198.19.77.7"


def flip(path):
    """Pages that are no longer in use hold copies, and so does the entry that notes the installation."""
    with open(path, "r+b", buffering=0) as file:
        pages = {}
        for found in re.finditer(re.escape(socket.inet_aton(VICTIM) + b"\x20"), file.read()):
            pages.setdefault(found.start() // 4096, found.start())
        if not pages:
            raise NotJudged("the entry was not found")
        for at in pages.values():
            file.seek(at + 1)
            file.write(bytes([18 ^ 1]))


def attempt():
    rows = "".join(f"c{random.getrandbits(40):x},10.{n >> 8 & 255}.{n & 255}.{(n >> 16) * 32}/27,200k,2G\n" for n in range(100_000))
    with Cluster(CUSTOMERS + "bolt,198.19.0.0/16,200k,2G\n" + rows) as cluster:
        def leader():
            return until(lambda: cluster.get("/status")["leader"], 10)
        damaged = "controller-1"
        log = cluster.data(damaged) + "/raft.redb"
        cluster.must("rules", "add", VICTIM)
        time.sleep(3)
        if not CONTROL:
            flip(log)
        cluster.must("rules", "add", "198.18.1.1")
        time.sleep(2)
        cluster.stop(damaged)
        if CONTROL:
            flip(log)
        cluster.start(damaged)
        cluster.wait_ready()
        if not CONTROL and INNOCENT not in str(cluster.ask(damaged, "/api/v1/rules")):
            return say("the page was written over from redb's cache, or the damage was noticed")
        for _ in range(12):
            if leader() != damaged:
                cluster.restart(leader())
        cluster.must("customer", "set", "acme", "198.18.0.0/16", "host_pps=300k")
        time.sleep(5)
        seen = {name: [rule["target"] for rule in cluster.ask(name, "/api/v1/rules")[1]["rules"]] for name in cluster.role("controller")}
        seen["the edge"] = sorted(cluster.filters())
        say(damaged, "has the bit; leader", leader(), "; set aside:", "damaged" in cluster.log(damaged), "; status exits", cluster.cli("status").returncode)
        return all(VICTIM + "/32" in it and INNOCENT + "/32" not in it for it in seen.values()), str(seen)


def main():
    for _ in range(15):
        if outcome := attempt():
            return outcome
    return True, "the flipped bit did no harm in 15 clusters"


judge(main)
