"""Behind a flow cache that exports in scans, a record leaves out a flood's earlier pulse, and says that it is complete.

Input: host_pps 100k. An IPFIX router announces a timeout of 30 s. Two pulses of separate flows, 500 kpps for 10 s and, after
a lull of 5 s, 600 kpps for 3 s, leave in the same scan, 25 s after the onset. The windows hold all 6.8 M packets.
Right: the records hold about that, or are marked as lower bounds.
With --control there is no lull.
"""

from answers_rig import *

VICTIM, SECOND = "198.18.0.7", 10 if CONTROL else 15


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\n") as cluster:
        host, port = cluster.nodes["collector-0"]["flows"].split(":")
        cluster.flows, router, began = (host, int(port)), rig.Templated(10), time.time()
        onset, pulses = int(began) + 12, [(0, 10, 500), (SECOND, SECOND + 3, 600)]
        for tick, _ in rig.ticks(240, 0.04):
            now, sets = time.time(), []
            if tick % 20 == 0:
                sets = [router.template(), router.options([(34, 4), (36, 2)], [{34: 1000, 36: 30}])]
            flows = [router.flow("198.18.0.200", 1, 100, max(began, now - 30), now, {7: 1024 + tick})]
            while pulses and now >= onset + 25:
                first, end, samples = pulses.pop(0)
                flows += [router.flow(VICTIM, samples * (end - first) // 5, 100, onset + first, onset + end - 0.001, {7: 40000 + 5 * first + n})
                          for n in range(5)]
            router.send(cluster, router.datagram(*sets, router.data(flows)))
            if tick == 25 * 75:
                counted = []
                count = lambda epoch: must(cluster, f"/windows/{epoch}/counts", {"targets": [VICTIM]})["rows"][0]["packets"]
                threading.Thread(target=lambda: counted.extend(map(count, range(onset - 1, onset + 20)))).start()
            if now > onset + 165:
                break
        fw(cluster, "attacks")
        totals = [attack["totals"] for attack in must(cluster, f"/attacks?within={VICTIM}")["attacks"]]
        if not totals or sum(counted) != 6_800_000:
            raise RuntimeError(f"{len(totals)} attacks, and {sum(counted)} packets in the windows")
        packets, complete = sum(it["volume"]["packets"] for it in totals), all(it["complete"] for it in totals)
        return not complete or packets >= 0.9 * sum(counted), (
            f"the windows hold {sum(counted)} packets; {len(totals)} record(s) say {packets} in {totals[0]['flood_seconds']} s, "
            f"from {totals[0]['flood_from'] - onset} s after the onset, complete: {complete}")


judged(main)
