"""An older copy of the customer file undoes the latest change from elsewhere, if one pull brought that and an earlier one.

Input: two operators with a folder each. B adds the customer bolt. A takes the file in force with `plan show`, and edits it.
B raises acme's limit from 200k to 900k with `customer set`. A pulls, saves the edited copy over the folder's, and reloads.
Then acme's host gets 500k packets a second.

Right (docs/changes.md: "A file that takes back the latest change from elsewhere ... is refused"): the reload is refused,
and nothing is blocked. With --control A also pulls before taking the copy.
"""

import time

import load_rig
from ops_rig import CONTROL, Cluster, copy_folder, judge, say, until, write


def main():
    with Cluster() as cluster:
        second = copy_folder(cluster.dir, cluster.root + "/second")
        cluster.must("customer", "set", "bolt", "198.19.0.0/24", "host_pps=300k", dir=second)
        if CONTROL:
            cluster.must("plan", "pull")
        draft = cluster.must("plan", "show") + "cask,198.19.1.0/24,200k,2G\n"
        cluster.must("customer", "set", "acme", "198.18.0.0/16", "host_pps=900k", dir=second)
        cluster.must("plan", "pull")
        write(cluster.dir + "/customers.csv", draft)
        done = cluster.cli("reload")
        say("reload exits", done.returncode, done.stdout, done.stderr)
        traffic = load_rig.Traffic(cluster, "198.18.1.1")
        time.sleep(1)
        traffic.play("usual", [load_rig.record("198.18.0.7", samples=5)])
        blocked = list(until(cluster.filters, 5))
        limit = cluster.get("/customers/acme")["rows"][0]["host_pps"]
        return limit == "900k" and not blocked, f"acme's host_pps is {limit}; blocked: {blocked}"


judge(main)
