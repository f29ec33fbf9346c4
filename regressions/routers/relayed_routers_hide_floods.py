"""Two NetFlow v9 routers that were started together and export through a repeater lose their floods, and `status` is silent.

Input: two softflowd at 1 in 5, started 2 s apart, export through `nfcapd -R`. Each carries a host at 0.7 times the limit, which is
worth 200. From 30 s on, each gets four floods of 2.1 times the limit for 4 s. With --control the two are started 8 s apart.
Right: every flood is blocked (D1), or else `status` says that the routers cannot be told apart (X9).
"""

from relay_rig import *

own_links()
with Cluster(CUSTOMERS) as cluster:
    to, wires, flooded = repeater(cluster), [], set()
    for number in range(2):
        wires.append(softflowd(cluster, number, to, "-v 9"))
        time.sleep(8 if CONTROL and not number else 2)
    for _, elapsed in rig.ticks(78, within=0.2):
        turn, since = divmod(elapsed - 30, 12)
        for number, wire in enumerate(wires):
            victim = f"198.18.{2 + number}.{int(turn) + 1}" if turn >= 0 and since < 4 else None
            flooded.add(victim)
            show(wire, f"198.18.{number}.1", victim)
    flooded.discard(None)
    missed, said = sorted(it for it in flooded if it + "/32" not in cluster.rules()), problems(cluster)
    router = cluster.api("/exporters")["exporters"][0]
    finish(not missed or any("told apart" in it for it in said),
           f"{len(missed)} of {len(flooded)} floods got no rule; status has the problems {said}; the router has {router['untimed_records']} "
           f"untimed records of {router['records']}, and has lost {router['lost']}")
