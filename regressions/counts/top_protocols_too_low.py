#!/usr/bin/env python3
"""The heaviest protocols of a complete window, with two shards.

Input: two customers on different shards. Each second one gets 5,000 packets of TCP and 4,000 of UDP, and the other 5,000 of
ICMP, 4,000 of UDP and 2,000 of TCP.
Right (the contract: "the most packets first", and "no count is below the truth"): `/windows/EPOCH?by=protocol&limit=N` gives
the first N of udp 8,000, tcp 7,000 and icmp 5,000.
With --control both customers are on one shard.
"""

from counts_rig import CONTROL, Cluster, Router, broken, finish

CUSTOMERS = "customer,prefix\n" + "".join(f"c{number},198.18.{number}.0/24\n" for number in range(16))

with Cluster(CUSTOMERS, shards=2) as cluster:
    shards = {}
    for number in range(16):
        shards.setdefault(cluster.must(f"/lookup/198.18.{number}.1")["shard"], []).append(f"198.18.{number}.1")
    one, other = shards[0][0], shards[0][1] if CONTROL else shards[1][0]
    flows = [(one, "tcp", 5, 100), (one, "udp", 4, 100), (other, "icmp", 5, 100), (other, "udp", 4, 100), (other, "tcp", 2, 100)]
    router, epoch = Router(cluster, lambda _: flows), int(cluster.now()) + 8
    cluster.until(epoch + 5)
    whole = cluster.must(f"/windows/{epoch}?by=protocol&limit=0")
    truth = [("udp", 8000), ("tcp", 7000), ("icmp", 5000)]
    if whole["status"] != "complete" or [(row["key"], row["packets"]) for row in whole["rows"]] != truth:
        broken(f"the window is not complete: {whole}")
    shown = {}
    for limit in (1, 2, 3):
        reply = cluster.must(f"/windows/{epoch}?by=protocol&limit={limit}")
        shown[limit] = [(row["key"], row["packets"]) for row in reply["rows"]]
        print(f"limit={limit}:", reply["status"], reply["rows"])
    print(cluster.run("top", "--by", "protocol", "-n", "2", "--json").stdout)
finish(all(rows == truth[:limit] for limit, rows in shown.items()), f"the truth is {truth}; limit=1 gives {shown[1]}, and limit=2 {shown[2]}")
