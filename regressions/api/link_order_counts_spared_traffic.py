"""An order for a link counts traffic to a never-block address as dropped, so it drops nothing and says that the link is relieved.

Input: a link at 98%. NTP of 3.5 Gbit/s goes to acme's never-block address, and 1.5 Gbit/s to bolt. An admin orders `udp src-port 123`
for the link.
Right: bolt's row gets the rule, which leaves 83%.
With --control the never-block address is another of acme's, which gets no traffic.
"""

from links_rig import *

cluster = link_cluster(wide_rows([("acme", "198.18.0.0/16"), ("bolt", "198.19.0.0/24"), ("cole", "198.19.1.0/24")]))
cluster.set("never_block", f'["198.18.0.{54 if CONTROL else 53}/32"]')
with cluster:
    router = Exporter(cluster)
    router.streams = dict(enumerate([("198.18.0.53", 3500, NTP), ("198.19.0.7", 1500, NTP), ("198.19.1.7", 4800, {})]))
    needs_warning(cluster)
    judge_relief(cluster, router.streams.values(), *link_order(cluster, "udp src-port 123"))
