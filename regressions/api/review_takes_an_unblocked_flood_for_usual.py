"""A flood that has no rule becomes usual traffic, so a review says that the right match hits the service and no flood.

Input: an idle host whose row sets no limits gets 500 kpps of NTP. A host with a limit of 200 kpps and 5 kpps of web traffic gets
140 kpps. `udp src-port 123` is reviewed for both after 5 s and after 28 s. With --control, `gre` is.

Right: each review says that the match hits all of the flood and none of the usual traffic. `gre` hits neither. Traffic under
its limit has the same records as a new service, so that host's reviews say so.
"""

from answers_rig import *

FLOODS = {"198.19.0.7": 500, "198.18.0.7": 140}


def main() -> tuple[bool, str]:
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nbolt,198.19.0.0/16,\n") as cluster:
        traffic, onset, found, doubts = Traffic(cluster, "198.18.200.1"), int(time.time()) + 50, [], []
        traffic.play("web", pace(["198.18.0.7"], "tcp", 5, 0, 2**32))
        for host, kpps in FLOODS.items():
            traffic.play(host, pace([host], "udp", kpps, onset, 2**32, size=468, ports=(123, 40000)))
        for age in (5, 28):
            sleep_until(onset + age)
            for host in FLOODS:
                hits = must(cluster, "/rules/review", {"target": host, "matches": ["gre" if CONTROL else "udp src-port 123"]})["hits"]
                found.append((hits["flood"], hits["usual"]))
                doubts.append("new service" in (hits["doubt"] or ""))
    is_right = all(flood is not None and abs(flood - (not CONTROL)) < 0.1 and usual < 0.05 for flood, usual in found)
    return is_right and doubts == [False, True] * 2, f"the shares of the flood and of the usual traffic are {found}; doubted: {doubts}"


judged(main)
