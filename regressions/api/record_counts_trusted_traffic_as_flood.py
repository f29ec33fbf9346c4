"""A rule's record, and the customer's report, take a trusted source's earlier transfer for the start of the flood.

Input: `policy.trusted` holds 203.0.113.5, which sends acme's host 800 kpps of TCP, as a backup would, and is rightly not blocked.
Twenty seconds into that, a UDP flood of 300 kpps hits the host for 8 s: 2,400,000 packets. The limit is 100 kpps.
Right: the record says about 8 s and 2.4 M packets, with no TCP vector. Trusted sources "count towards no limit".
With --control the trusted source is silent.
"""

from api_rig import *

HOST, SENT = "198.18.0.7", 2_400_000


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\n", settings={"trusted": '["203.0.113.5/32"]'}) as cluster:
        traffic = Traffic(cluster, "198.18.0.100")
        time.sleep(12)
        traffic.play("backup", [] if CONTROL else [record(HOST, "tcp", samples=8, source=0xCB007105)])
        time.sleep(20)
        if must(cluster, "/attacks")["attacks"]:
            raise RuntimeError("there was an attack before the flood")
        onset = traffic.play("flood", [record(HOST, samples=3)])
        time.sleep(8)
        traffic.end("flood")
        traffic.end("backup")
        time.sleep(18)
        (attack,) = must(cluster, "/attacks")["attacks"]
        fw(cluster, "attacks", "show", attack["id"])
        totals, vectors = attack["totals"], [vector["key"] for vector in must(cluster, "/attacks/" + attack["id"])["vectors"]]
        seconds, packets = totals["flood_seconds"], totals["volume"]["packets"]
        return seconds <= 10 and packets <= 1.2 * SENT and "tcp" not in vectors, (
            f"a flood of {SENT} packets in 8 s is recorded as {packets} in {seconds} s, from {totals['flood_from'] - int(onset)} s "
            f"after its onset, peak {totals['peak']['packets']} pps, vectors {vectors}, complete: {totals['complete']}")


judged(main)
