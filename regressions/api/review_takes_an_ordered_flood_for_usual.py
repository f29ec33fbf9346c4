"""A flood that an operator's order stops is learned as usual traffic, so a review says that its match would hit the service.

Input: a host has 40 kpps of TCP and 10 kpps of small DNS answers. An operator blocks NTP on it, and 400 kpps of NTP then come.
A narrower match for that flood is reviewed 20 s and 45 s later. With --control there is no order, so the flood gets a rule of its own.

Right: each review says that the match hits all of the flood and none of the usual traffic.
"""

from answers_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
        traffic, onset = Traffic(cluster, "198.18.200.1"), int(time.time()) + 25
        traffic.play("web", pace([HOST], "tcp", 40, 0, 2**32, ports=(40000, 443)))
        traffic.play("dns", pace([HOST], "udp", 10, 0, 2**32, size=100, ports=(53, 40000)))
        traffic.play("flood", pace([HOST], "udp", 400, onset, 2**32, size=468, ports=(123, 40000)))
        sleep_until(onset - 5)
        CONTROL or must(cluster, "/rules", {"target": HOST, "matches": ["udp src-port 123"]})
        found = []
        for age in (20, 45):
            sleep_until(onset + age)
            hits = must(cluster, "/rules/review", {"target": HOST, "matches": ["udp src-port 123 length 468"], "replace": True})["hits"]
            found.append((hits["flood"], hits["usual"]))
    return all((flood or 0) > 0.8 and usual < 0.1 for flood, usual in found), f"the shares of the flood and of the usual traffic are {found}"


judged(main)
