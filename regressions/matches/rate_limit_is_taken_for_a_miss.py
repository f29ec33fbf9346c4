"""A rate limit that works as set is taken for a filter that misses, since sFlow counts frames and nftables counts IP bytes.

Input: a row with `action = rate-limit 2M`, an nftables edge and sFlow. A flood of 6,000 packets of 36 bytes a second is 1.7 Mbit/s.
Right: the rule stays narrow and no problem is named. With --control the packets have 920 bytes.
"""

import packets_rig
from sampled_rig import *

plain = packets_rig.Cluster
packets_rig.Cluster = lambda rows, *rest: plain(rows.replace("host_bps", "host_bps,action").replace("2G", "2G,rate-limit 2M"), *rest)
edge, frame = Sampled(), rig.ethernet
with edge.cluster as cluster:
    edge.start()
    time.sleep(10)
    edge.packets = lambda: callers() + [datagram(9999, 900 if CONTROL else 16, FLOOD) for _ in range(12)]
    first = need(edge.matches, 15, "a rule")
    time.sleep(18)
    (usual, hostile), after = edge.shares(), edge.matches()
    is_named = HOST in json.dumps(cluster.api("/problems"))
finish(after != "udp" and not is_named, f"{first} became {after}; {usual:.0%} of the service passes; named in /problems: {is_named}")
