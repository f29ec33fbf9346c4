"""A volume leaves out a flood's first and last part of a second if that whole second was under the limit, and is given as exact.

Input: a host may get 200 kpps. 360 kpps go to four hosts in turn for 3 s each, and move on the half second.
With --control they move on the second.

Right: the two ends of the period's volume hold what was sent.
"""

from answers_rig import *


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n") as cluster:
        traffic, onset = Traffic(cluster, "198.18.200.1"), int(time.time()) + (8 if CONTROL else 8.5)
        for n in range(4):
            traffic.play(n, counted(pace([f"198.18.0.{n + 1}"], "udp", 360, onset + 3 * n, onset + 3 * n + 3)))
        return volume_holds(cluster, onset + 12)


judged(main)
