"""An order for a link that is repeated under its `Idempotency-Key` is made again, on other customers' rows.

Input: a link at 100%, with NTP to acme. An admin's order gives acme's row a rule. The NTP then moves to bolt, and the same request
is sent again with the same key, as a client does whose answer was lost.
Right: the repeat changes nothing, and gets the first outcome or a refusal.
With --control the traffic does not move.
"""

from links_rig import *

with link_cluster(wide_rows([("acme", "198.18.0.0/16"), ("bolt", "198.19.0.0/24"), ("cole", "198.19.1.0/24")])) as cluster:
    router = Exporter(cluster)
    router.streams = {"ntp": ("198.18.0.7", 4000, NTP), "usual": ("198.19.1.7", 6000, {})}
    needs_warning(cluster)
    code, first = link_order(cluster, "udp src-port 123", key="one-change")
    before = sorted(cluster.rules())
    (code == 200 and before) or broken(f"the first order failed: {first}")
    router.streams["ntp"] = ("198.18.0.7" if CONTROL else "198.19.0.7", 4000, NTP)
    time.sleep(6)
    code, _ = link_order(cluster, "udp src-port 123", key="one-change")
    finish(sorted(cluster.rules()) == before, f"the order gave rules to {before}; after its repeat, which got a {code}, they are on {sorted(cluster.rules())}")
