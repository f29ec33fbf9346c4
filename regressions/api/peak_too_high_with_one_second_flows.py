"""A rule's recorded peak is a third above the truth, when its router exports flows of one second.

Input: an IPFIX router with an active timeout of 1 s, and an even flood of 1 Mpps for 6 s, with no random sampling.
Right: the record's peak is within 5% of the busiest of its windows.
With --control the row is alert-only, so that the record is read from the windows and not from the aggregators' readings.
"""

import rig
from api_rig import *

LENGTH, VICTIM = 6, "198.18.0.7"


def main():
    with Cluster(f"customer,prefix,host_pps,alert_only\nacme,198.18.0.0/24,100k,{'yes' if CONTROL else 'no'}\n") as cluster:
        host, port = cluster.nodes["collector-0"]["flows"].split(":")
        cluster.flows, router, began = (host, int(port)), rig.Templated(10), time.time()
        exported = onset = int(began) + 12
        for tick, _ in rig.ticks(onset + LENGTH + 15 - began, 0.04):
            now, sets = time.time(), []
            if tick % 20 == 0:
                sets = [router.template(), router.options([(34, 4), (36, 2)], [{34: 1000, 36: 1}])]
            flows = [router.flow("198.18.0.200", 1, 500, max(began, now - 1), now, {7: 1024 + tick})]
            if exported < onset + LENGTH and now >= exported + 1:
                flows += [router.flow(VICTIM, 200, 500, exported, exported + 0.999, {7: 40000 + n}) for n in range(5)]
                exported += 1
            router.send(cluster, router.datagram(*sets, router.data(flows)))
        windows = [must(cluster, f"/windows/{epoch}/counts", {"targets": [VICTIM]}) for epoch in range(onset - 1, onset + LENGTH + 1)]
        counted = [window["rows"][0]["packets"] for window in windows]
        (attack,) = must(cluster, f"/attacks?within={VICTIM}")["attacks"]
        peak = attack["totals"]["peak"]["packets"]
        return peak <= 1.05 * max(counted), f"the record's peak is {peak} pps, and the windows hold {counted}"


judged(main)
