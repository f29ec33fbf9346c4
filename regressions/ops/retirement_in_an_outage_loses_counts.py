"""A shard's replicas are down for 25 s. Meanwhile a collector's router is pointed at another, and it is retired and stopped.

If the retirement is refused, the replicas are started first, as the refusal says.
Right: the saved minute has all but the second or two of the move, since the retired collector kept its counts, and
20 of its seconds were complete. With `--control` the collector is retired after the replicas have returned.
"""

import time

from change_rig import CONTROL, Cluster, NotJudged, Router, judge, sleep_until

ROWS = "customer,prefix,host_pps\nacme,198.18.0.0/16,1M\nbolt,198.19.0.0/16,1M\n"


def main():
    with Cluster(ROWS, collectors=(1, 1, 0)) as cluster:
        stays, moves = Router(0, cluster.flows("collector-0")), Router(1, cluster.flows("collector-1"))
        stays.play("usual", [f"198.18.{n}.7" for n in range(20)], 100_000)
        moves.play("usual", [f"198.19.{n}.7" for n in range(20)], 100_000)
        minute = int(time.time() + 8) // 60 * 60 + 60
        sleep_until(minute + 25)
        if cluster.get(f"/windows/{minute + 19}")["status"] != "complete":
            raise NotJudged("the windows were not complete")
        cluster.stop(*cluster.role("aggregator"))
        sleep_until(minute + 30)
        moves.to = stays.to
        if CONTROL:
            time.sleep(15)
            cluster.start(*cluster.role("aggregator"))
            time.sleep(5)
        cluster.must("retire", "collector-1")
        is_refused = cluster.tell("reload", "--allow-removal").returncode
        if is_refused and not CONTROL:
            cluster.start(*cluster.role("aggregator"))
            cluster.wait_ready()
        if is_refused:
            cluster.must("reload", "--allow-removal")
        cluster.stop("collector-1")
        if not CONTROL and not is_refused:
            cluster.start(*cluster.role("aggregator"))
        saved = cluster.wait_saved(minute)
        packets = {row["key"]: row["packets"] for row in saved["rows"]}
        return packets["bolt"] > 5_700_000, f"the saved minute is {saved['status']}, with {packets} packets of 6,000,000 each"


judge(main)
