"""With its last enforcer retired, the cluster calls every rule installed, and `check` and `status` find nothing wrong.

Input: the only enforcer is retired by the manual, which docs/edges.md gives as the way to clear an edge. A host is flooded.

Right: the retirement is refused, or the rule is not `installed`, or `status` lists a problem.
With --control nothing is retired, and the edge holds the filter.
"""

import time

import load_rig
from ops_rig import CONTROL, Cluster, NotJudged, judge, until


def main():
    with Cluster() as cluster:
        traffic = load_rig.Traffic(cluster, "198.18.1.1")
        if not CONTROL and (cluster.cli("retire", "enforcer-0").returncode or cluster.cli("reload").returncode):
            return True, "the retirement is refused"
        time.sleep(7)
        traffic.play("flood", [load_rig.record("198.18.0.7", samples=6)])
        if not until(lambda: cluster.get("/rules")["rules"], 10):
            raise NotJudged("no rule")
        time.sleep(3)
        state, filters, code = cluster.get("/rules")["rules"][0]["state"], len(cluster.filters()), cluster.cli("status").returncode
        return bool(filters or state != "installed" or code), f"the rule is {state}, {filters} edge(s) hold it, and status exits {code}"


judge(main)
