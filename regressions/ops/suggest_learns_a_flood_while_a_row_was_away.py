"""`suggest` learned a blocked flood if the victim's row existed earlier in the period, was away during the flood, and came back.

With --control the victim has no row before the flood. Right: the /16 keeps its host limit.
"""
import json
import time

from load_rig import Traffic, record
from ops_rig import CONTROL, CUSTOMERS, Cluster, NotJudged, judge, say, until


def main():
    with Cluster(CUSTOMERS + ("" if CONTROL else "acme,198.18.0.7/32,200k,2G\n")) as cluster:
        traffic = Traffic(cluster, "198.18.9.1")
        traffic.play("usual", lambda tick: [record("198.18.0.7")] * (tick % 10 == 0))
        time.sleep(7)
        first = int(time.time() + 6) // 60 * 60
        time.sleep(max(0, first + 54 - time.time()))
        if not CONTROL:
            cluster.must("customer", "remove", "acme", "198.18.0.7/32")
        for minute in (1, 2, 3):
            time.sleep(max(0, first + 60 * minute + 3 - time.time()))
            traffic.play("flood", [record("198.18.0.7")] * 6)
            time.sleep(5)
            traffic.end("flood")
        if not until(cluster.filters, 5):
            raise NotJudged("the flood was not blocked")
        say(cluster.must("customer", "set", "acme", "198.18.0.7", "host_pps=200k"))
        cluster.wait_saved(first + 180)
        say(cluster.cli("suggest", "--from", first))
        found = json.loads(cluster.must("suggest", "--from", first, "--json"))
        raised = [(it["prefix"], it["proposed"]["pps"]) for it in found["proposals"] if it["level"] == "host" and it["proposed"]["pps"] > 1e6]
        return not raised, f"new host limits: {raised}; floods left out of {found['flooded']}"
judge(main)
