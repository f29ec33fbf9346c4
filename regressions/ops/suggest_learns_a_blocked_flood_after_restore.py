"""After a whole restore, `suggest` learns a flood that was blocked since the backup as usual traffic, and does not warn.

Input: a backup. Then a host with a limit of 200k gets 1 Mpps across three minutes, and is blocked. The controllers are restored
by docs/backup.md, and the replicas keep their minutes. The operator runs `suggest`.

Right (docs/first-week.md: "Slices with a rule or an alert are left out"): the host's limit stays, or `suggest` warns that it
cannot tell for a part of the period. With --control the controllers only restart.
"""

import json
import time

import load_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, say, until


def main():
    with Cluster() as cluster:
        traffic, controllers = load_rig.Traffic(cluster, "198.18.1.1"), cluster.role("controller")
        cluster.back_up("controller-0")
        first = (int(time.time()) + 10) // 60 * 60
        time.sleep(max(2, first + 52 - time.time()))
        traffic.play("flood", [load_rig.record("198.18.0.7", samples=10)])
        if not until(cluster.filters, 5):
            raise NotJudged("the flood was not blocked")
        time.sleep(first + 124 - time.time())
        traffic.end("flood")
        cluster.wait_saved(first + 120)
        cluster.stop(*controllers)
        if not CONTROL:
            cluster.wipe(*controllers)
            cluster.restore("controller-0")
        if not CONTROL:
            cluster.declare_restore()
        cluster.start(*controllers)
        cluster.wait_ready()
        time.sleep(5)
        done = cluster.cli("suggest", "--from", first, "--json")
        say(done.stderr)
        raised = [(it["level"], it["proposed"]["pps"]) for it in json.loads(done.stdout)["proposals"]]
        warnings = [line for line in done.stderr.splitlines() if "daily peak may be missing" not in line]
        return not raised or bool(warnings), f"limits that change: {raised}; warnings about it: {warnings}"


judge(main)
