"""An alert's record must leave out a trusted source's transfer.

Input: an alert-only host gets 800 kpps of TCP from a trusted source throughout, and a UDP flood of 300 kpps for 8 s.
Right: the record says about 8 s and 2.4 M packets, with no TCP vector.
With --control the trusted source is silent.
"""

from answers_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps,alert_only\nacme,198.18.0.0/24,100k,yes\n", settings={"trusted": '["192.0.2.9/32"]'}) as cluster:
        traffic, onset = Traffic(cluster, "198.18.0.100"), int(time.time()) + 12
        if not CONTROL:
            traffic.play("trusted", pace([HOST], "tcp", 800, 0, 2**32, source=0xC0000209))
        traffic.play("flood", pace([HOST], "udp", 300, onset, onset + 8))
        sleep_until(onset + 25)
        [attack] = must(cluster, "/attacks")["attacks"]
        found = must(cluster, "/attacks/" + attack["id"])
        packets, vectors = found["totals"]["volume"]["packets"], [vector["key"] for vector in found["vectors"]]
        return 1.8e6 <= packets <= 2.5e6 and vectors == ["udp"], f"2.4 M packets of UDP are recorded as {packets} of {vectors}"


judged(main)
