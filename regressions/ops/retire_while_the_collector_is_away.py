"""A reload retires the only collector of a router that still exports to it, while that collector is down.

With --control the collector runs throughout. Right: the reload is refused, and is taken with --allow-removal.
"""

from load_rig import Traffic
from ops_rig import CONTROL, Cluster, NotJudged, judge, until


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        Traffic(cluster, "198.18.8.1", collector=1)

        def is_heard_by_all(state):
            answers = [cluster.ask(name, "/api/v1/exporters") for name in cluster.role("controller")]
            return all(code == 200 and [it["state"] for it in body["exporters"]] == state for code, body in answers)

        if not until(lambda: is_heard_by_all(["live"]), 60):
            raise NotJudged("the router is not heard")
        if not CONTROL:
            cluster.stop("collector-1")
            if not until(lambda: is_heard_by_all([]), 60):
                raise NotJudged("the collector is not missed")
        cluster.must("retire", "collector-1")
        plain = cluster.cli("reload")
        confirmed = cluster.cli("reload", "--allow-removal")
        is_right = "--allow-removal" in plain.stderr and plain.returncode != 0 and confirmed.returncode == 0
        return is_right, f"the reloads exit {plain.returncode} and {confirmed.returncode}: {plain.stderr.strip()}"


judge(main)
