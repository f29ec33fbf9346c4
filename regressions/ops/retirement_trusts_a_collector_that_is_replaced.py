"""A router exports to two collectors. One reload retires the first, and moves the second's machine to a new address.

Right: the reload needs `--allow-removal`, since no collector hears the router afterwards.
With `--control` the move has a reload of its own, and the retirement follows it.
"""

import time

from change_rig import CONTROL, HOSTS, SPARE, Cluster, Edge, Router, judge, until

ROWS = "customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,100k,100G\n"


def main():
    with Cluster(ROWS, collectors=(1, 1, 0)) as cluster:
        router, edge = Router(0, cluster.flows("collector-0", "collector-1")), Edge(cluster)
        router.play("usual", [f"198.18.{n}.200" for n in range(200)], 300_000, protocol=6)
        time.sleep(15)
        old = cluster.on(HOSTS[1])
        cluster.must("replace", HOSTS[1], SPARE)
        if CONTROL:
            cluster.must("reload")
        cluster.must("retire", "collector-0")
        if cluster.tell("reload").returncode:
            return True, "the reload was refused"
        cluster.stop("collector-0", *old)
        cluster.learn()
        cluster.copy_bundles()
        cluster.start(*old)
        cluster.wait_ready()
        router.play("flood", "198.18.0.7", 500_000)
        is_blocked = until(lambda: edge.first("198.18.0.7/32"), 15)
        window = cluster.get(f"/windows/{int(time.time()) - 6}")
        return bool(is_blocked), (f"the reload went through, the flood was {'' if is_blocked else 'not '}blocked, a window is "
                                  f"{window['status']} with {window['total']['packets']} packets, and status says {cluster.problems()}")


judge(main)
