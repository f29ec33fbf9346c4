"""An alert's record never takes in export that revises complete windows, and says that it is complete.

Input: an alert-only host gets 300 kpps for 20 s through a prompt router: 6 M packets. A second router, which announces no timeout
and has had only short flows, carries 2 Mpps more for 10 of those seconds, and exports that flow 8 s after its end: 20 M packets.
Right: the record has the 26 M packets that the windows hold, or marks its figures as lower bounds.
With --control the second router announces an active timeout of 20 s.
"""

import threading

import rig
from api_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/24,100k,yes\n") as cluster:
        host, port = cluster.nodes["collector-0"]["flows"].split(":")
        cluster.flows, router = (host, int(port)), rig.Templated(10)
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 14

        def export():
            is_sent = False
            for tick, _ in rig.ticks(120, 0.04):
                options = router.options([(34, 4), (36, 2)], [{34: 1000, 36: 20}]) if CONTROL and tick % 20 == 0 else None
                sets = [] if tick % 20 else [router.template(), options or router.rate(1000)]
                flows = [router.flow("198.18.0.200", 1, more={7: 1024 + tick})]
                if not is_sent and time.time() >= onset + 23:
                    flows, is_sent = [*flows, router.flow(HOST, 20_000, 100, onset + 5, onset + 14.999)], True
                router.send(cluster, router.datagram(*sets, router.data(flows)))

        threading.Thread(target=export, daemon=True).start()
        sleep_until(onset)
        traffic.play("flood", [record(HOST, samples=3)])
        sleep_until(onset + 20)
        traffic.end("flood")
        until(lambda: must(cluster, "/attacks")["attacks"][0]["ended_at"], 110, "the alert's end")
        time.sleep(12)
        (attack,) = must(cluster, "/attacks")["attacks"]
        counted = sum(must(cluster, f"/windows/{epoch}/counts", {"targets": [HOST]})["rows"][0]["packets"] for epoch in range(onset, onset + 21))
        totals = attack["totals"]
        fw(cluster, "attacks")
        return not totals["complete"] or totals["volume"]["packets"] >= 0.9 * counted, (
            f"the windows hold {counted} packets; the record says {totals['volume']['packets']}, peak {totals['peak']['packets']} pps, "
            f"complete: {totals['complete']}")


judged(main)
