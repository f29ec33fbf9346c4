"""Behind a flow cache, the replicas are restarted one at a time, each after the last one's /healthz answers 200.

Input: 16 hosts and 16 customers' totals (worth 100) get 1.8 times their limit for 10 s, in two equal flows. The router exports one before
the restarts, and the other 16 s later. No collector restarts. With `--shard`, a shard is added in place of the restarts, and the load is 1.6 times.
Right (D3, D11, B25): every flood is blocked within 3 s of its second flow. With `--control` nothing is done between the flows.
"""

import sys
import time

from change_rig import CONTROL, HOSTS, Cluster, Edge, Router, judge, say, sleep_until

ROWS = ("customer,prefix,host_pps,host_bps,customer_pps\n" + "".join(f"c{n},198.18.{n}.0/24,100k,100G,\n" for n in range(16))
        + "".join(f"t{n // 2},198.19.{n}.0/24,1M,100G,100k\n" for n in range(32)))
VICTIMS = [f"198.18.{n}.7" for n in range(16)] + [f"198.19.{n}.7" for n in range(0, 32, 2)]
SHARD = "--shard" in sys.argv
PPS = 80_000 if SHARD else 90_000


def main():
    with Cluster(ROWS) as cluster:
        router, edge = Router(0, cluster.flows("collector-0"), cache=30), Edge(cluster)
        for n in range(600):
            router.play(n, f"198.18.{n % 16}.200", 1000, protocol=6, start=time.time() - 30 + n / 20)
        if SHARD:
            cluster.add("shard", *HOSTS)
        time.sleep(20)
        start = time.time() - 11
        for host in VICTIMS:
            router.export([host], PPS, start, start + 10)
        time.sleep(1)
        if not CONTROL and SHARD:
            cluster.must("reload")
        elif not CONTROL:
            cluster.restart(*cluster.role("aggregator"))
        sleep_until(start + 27)
        for host in VICTIMS:
            router.export([host], PPS, start, start + 10)
        time.sleep(12)
        missed = [host for host in VICTIMS if not edge.first(host + "/32")]
        say("missed:", *missed)
        return not missed, f"{len(missed)} of {len(VICTIMS)} floods were never blocked"


judge(main)
