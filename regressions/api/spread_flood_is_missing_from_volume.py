"""A report leaves out a flood that has spread over hosts which are blocked already, and gives the rest as exact.

Input: a host may get 200 kpps, and its subnet 500. 600 kpps go to four hosts in turn for 3 s each, and then over all four for 12 s.
With --control those 12 s are left out.

Right: the two ends of the period's volume hold what was sent.
"""

from answers_rig import *

HOSTS = [f"198.18.0.{n}" for n in range(1, 5)]


def main():
    with Cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,500k\n") as cluster:
        traffic, onset, seconds = Traffic(cluster, "198.18.200.1"), int(time.time()) + 8, 12 if CONTROL else 24
        for n, host in enumerate(HOSTS):
            traffic.play(host, counted(pace([host], "udp", 600, onset + 3 * n, onset + 3 * n + 3)))
        traffic.play("all", counted(pace(HOSTS, "udp", 150, onset + 12, onset + seconds)))
        return volume_holds(cluster, onset + seconds)


judged(main)
