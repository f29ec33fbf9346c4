"""`preview` must count what the edges drop, and try a limit by protocol on the saved period.

Input: a flood of 200 kpps over host_pps 50k is blocked at 70 kpps, and from then on only its posted drops show it. Another row's host
gets 150 kpps of UDP, under its limit. The proposed file has host_pps 100k for the first, and udp_pps 100k for the second.
Right: both would be blocked, in the past and now. With --control the proposed limits are 300k, and neither would.
"""

from answers_rig import *

HEAD, FLOODED = "customer,prefix,host_pps,udp_pps\n", "198.18.0.7"


def main():
    with Cluster(HEAD + "acme,198.18.0.0/24,50k,\nbolt,198.18.1.0/24,1M,\n") as cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 8
        traffic.play("flood", pace([FLOODED], "udp", 70, onset, onset + 4))
        traffic.play("usual", pace(["198.18.1.7"], "udp", 150, onset, 2**32))
        sleep_until(onset + 4)
        for _ in rig.ticks((onset + 70) // 60 * 60 + 20 - time.time(), 0.2):
            cluster.ask("enforcer-0", "/api/v1/drops", {"drops": [{"target": FLOODED + "/32", "packets": 40_000, "bytes": 4_000_000}]})
        limit = "300k" if CONTROL else "100k"
        preview = must(cluster, f"/preview?from={onset - 600}", {"customers": HEAD + f"acme,198.18.0.0/24,{limit},\nbolt,198.18.1.0/24,1M,{limit}\n"})
        said = {when: sorted(it["customer"] for it in preview[when]["findings"] if not it["alert"]) for when in ("past", "now")}
        return all(blocks == ([] if CONTROL else ["acme", "bolt"]) for blocks in said.values()), f"the preview's blocks are {said}"


judged(main)
