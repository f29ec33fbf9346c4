"""An enforcer on a stale bundle goes on driving its GoBGP, but forgets that this edge hides drops, and a rule ends in mid-flood.

Input: three machines with bundles, and two operators with a copy of the folder each. The FlowSpec edge began with
`exports_discarded`. B takes that out, reloads and ships. A, who has not pulled, copies the bundles that A's folder already has, and restarts the
enforcer. A flood then lasts 80 s. The router does not export what it drops. With --control A pulls first.

Right: a rule ends only after 60 quiet seconds (B19), and is held for 30 minutes behind an edge that hides its drops (E11).
"""

import edges_rig as edges
import load_rig
from ops_rig import (
    CONTROL,
    Cluster,
    NotJudged,
    copy_folder,
    judge,
    machines,
    read,
    until,
    write,
)

VICTIM = "198.18.2.7"
FIRST, LATER = (f"edge = {edges.bgp_edge(more='flowspec = {}' + more)}\n" for more in (", exports_discarded = true", ""))


def ship(cluster, dir, old, new):
    write(dir + "/floodwall.toml", read(dir + "/floodwall.toml").replace(old, new))
    cluster.must("reload", dir=dir)
    cluster.copy_bundles(dir=dir)
    cluster.restart("enforcer-0")


def main():
    edges.own_network()
    with Cluster(hosts=machines()) as cluster:
        daemon = edges.Gobgp(cluster.root, 0, edges.FAMILIES)
        try:
            router = edges.Router(daemon.bgp_port)
            write(cluster.dir + "/floodwall.toml", read(cluster.dir + "/floodwall.toml").replace('edge.kind = "simulated"\n', ""))
            ship(cluster, cluster.dir, 'role = "enforcer"\n', 'role = "enforcer"\n' + FIRST)
            ship(cluster, copy_folder(cluster.dir, cluster.root + "/second"), FIRST, LATER)
            if not until(lambda: router.is_up, 20):
                raise NotJudged("no session")
            edges.time.sleep(4)
            if CONTROL:
                cluster.must("plan", "pull")
            cluster.copy_bundles()
            cluster.restart("enforcer-0")
            flood = [load_rig.record(VICTIM, samples=5)]
            start = load_rig.Traffic(cluster, "198.18.1.1").play("flood", lambda _: flood * (router.verdict(VICTIM) == "pass"))
            if not until(lambda: router.verdict(VICTIM) == "drop", 10):
                raise NotJudged("the flood was not blocked")
            until(lambda: len(router.log) > 1, 76)
            edges.time.sleep(3)
            steps = [(round(at - start, 1), sign) for at, sign, *_ in router.log]
            return len(steps) == 1, f"under a steady flood, the router's route came and went at {steps}"
        finally:
            daemon.stop()


judge(main)
