#!/usr/bin/env python3
"""A minute that has ended and is not saved yet, when the three replicas of one of two shards restart together.

Input: sixteen customers on two shards get steady traffic. One lost datagram makes the minute partial. 4.5 s after its end, the
replicas of shard 1 are killed and started again at once. Shard 0 is left alone, and saves its part.
Right (docs/failures.md: "If all three restart together, the recent windows are lost and that minute is saved as partial"):
within 40 s the minute is `saved`, and the history of a customer on shard 0 has it.
With --control they restart 20 s before the minute's end.
"""


from counts_rig import CONTROL, Cluster, Router, finish

with Cluster("customer,prefix\n" + "".join(f"c{number},198.18.{number}.0/24\n" for number in range(16)), shards=2) as cluster:
    router, minute = Router(cluster, lambda _: [(f"198.18.{number}.1", "udp", 1, 100) for number in range(16)]), cluster.first_minute
    customer = next(f"c{number}" for number in range(16) if cluster.must(f"/lookup/198.18.{number}.1")["shard"] == 0)
    replicas = [name for name in cluster.role("aggregator") if cluster.nodes[name]["shard"] == 1]
    cluster.until(minute + 20)
    router.sequence += 40
    cluster.until(minute + (40 if CONTROL else 64.5))
    cluster.kill(*replicas)
    for name in replicas:
        cluster.start(name)
    cluster.wait_healthy(*replicas)
    cluster.until(minute + 105)
    reply = cluster.must(f"/minutes/{minute}?customer={customer}")
    point = cluster.must(f"/series/minutes?from={minute}&to={minute + 60}&customer={customer}")["points"][0]
print(reply, point, sep="\n")
finish(reply["saved"] and bool(point["count"]), f"45 s after its end the minute has saved = {reply['saved']}, and {customer}'s history has {point['count']}")
