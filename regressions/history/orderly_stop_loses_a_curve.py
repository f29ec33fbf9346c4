"""Controllers that stop in good order lose the last seconds of an open attack's curve.

Input: two floods begin five seconds apart and go on. Their records are read, and three seconds later every node gets SIGTERM
and starts again. With --control nothing stops.

Right: every second that a record had is still there.
"""

import time

from load_rig import Traffic, record
from ops_rig import CONTROL, Cluster, judge, until


def main():
    with Cluster() as cluster:
        traffic = Traffic(cluster, "198.18.9.1")
        for host in ("198.18.0.7", "198.18.1.7"):
            time.sleep(5)
            traffic.play(host, [record(host)] * 8)
        until(lambda: len(cluster.filters()) == 2, 20)
        time.sleep(22)
        rules = [it["rule_id"] for it in cluster.filters().values()]

        def seconds():
            return {(rule, it["epoch"]) for rule in rules for it in cluster.get("/attacks/" + rule)["curve"] if (it["seen"] or {}).get("packets")}

        before = seconds()
        time.sleep(3)
        if not CONTROL:
            cluster.stop_all()
            cluster.start(*cluster.nodes)
            cluster.wait_ready()
        lost = before - seconds()
        return bool(before) and not lost, f"{len(lost)} of {len(before)} seconds are lost"


judge(main)
