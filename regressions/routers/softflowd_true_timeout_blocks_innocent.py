"""Telling floodwall softflowd's timeout, as the manual says to, must not get innocent traffic blocked.

Input: the manual's softflowd command (`-v 9 -t maxlife=1 -t expint=1`), sampling 1 in 5. It announces no timeout, so its
router has `active_timeout_s = 1` (docs/routers.md: set it when "the router announces no timeout"). Five hosts each get one even
flow of 700 packets a second for 30 s, against a limit of 1,000. The flows begin 0.2 s apart.
Right: no rule, and every complete window has 700 packets to within a third.
With --control `active_timeout_s` is not set.
"""

import random

import probes_rig
import rig
import routers_rig
from routers_rig import CONTROL

HOSTS = [f"198.18.{number}.7" for number in range(5)]

probes_rig.own_network("softflowd")
toml = "" if CONTROL else '[[exporters.router]]\naddress = "127.0.0.1"\nactive_timeout_s = 1\n'
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1000\n", toml=toml) as cluster, \
        probes_rig.Probe(cluster, "softflowd -v 9 -s 5 -t maxlife=1 -t expint=1") as probe:
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(30):
        packets = [probes_rig.udp(host)[0] for number, host in enumerate(HOSTS) if elapsed >= number / 5] * 14
        packets += probes_rig.udp(f"198.18.9.{tick % 200}", 1024 + tick) * 5
        random.shuffle(packets)
        for packet in packets:
            probe.send(packet)
    counts = [count for host in HOSTS for count in cluster.counts(range(int(began) + 8, int(began) + 24), host)]
    blocked = cluster.blocked()
if not any(packets for _, packets, _ in counts):
    rig.broken("softflowd exported nothing")
is_even = all(467 <= packets <= 933 for status, packets, _ in counts if status == "complete")
rig.finish(is_even and not blocked, f"an even 700 packets a second, 0.7 times the limit, read as {routers_rig.summary(counts)}; blocked: {blocked}")
