"""An enforcer that restarts on a stale bundle withdraws its routes, if that bundle names the same GoBGP with other settings.

Input: three machines with bundles, and two operators with a copy of the folder each. The edge began with only `blackhole`.
B adds `flowspec`, reloads and ships, and a flood is blocked. A, who has not pulled, copies the bundles that A's folder
already has, and restarts the enforcer. With --control A pulls first.

Right: "an enforcer that restarts on a stale bundle goes on driving its edge" (docs/edges.md), so the router keeps dropping.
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
FIRST, LATER = (f"edge = {edges.bgp_edge(more=more + edges.BLACKHOLE)}\n" for more in ("", "flowspec = {}, "))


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
            load_rig.Traffic(cluster, "198.18.1.1").play("flood", [load_rig.record(VICTIM, samples=5)])
            if not until(lambda: router.verdict(VICTIM) == "drop", 20):
                raise NotJudged("the flood was not blocked: " + cluster.log("enforcer-0")[-500:])
            edges.time.sleep(3)
            if CONTROL:
                cluster.must("plan", "pull")
            cluster.copy_bundles()
            cluster.restart("enforcer-0")
            edges.time.sleep(8)
            verdict = router.verdict(VICTIM)
            return verdict == "drop", f"8 s after the restart, the router's action for the flood is '{verdict}'"
        finally:
            daemon.stop()


judge(main)
