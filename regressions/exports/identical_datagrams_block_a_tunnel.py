"""Datagrams that arrive twice, byte for byte, must not get a host blocked, though one sender has most of the router's traffic.

Input: a router of each format reaches one collector directly, and another through a relay that sends from its own address.
Nothing is declared. Each carries one tunnel, which grows from 0.3 to 0.7 times its host's limit after 20 s, and at random moments
two samples a second from senders that are always new.
Right: nothing is blocked, and each window has the host's true count or is partial.
With --control, the tunnel's packets have many senders.
"""

from formats_rig import *

KINDS = ["ipfix", "v9", "v5", "sflow"]
HOSTS = [f"198.18.{n}.1" for n in range(len(KINDS))]
with Cluster(CUSTOMERS, collectors=2) as cluster:
    routers = [(Router(cluster, kind, n), Router(cluster, kind, 250 + n, collector=1)) for n, kind in enumerate(KINDS)]
    for direct, relayed in routers:
        relayed.boot, relayed.sequence, relayed.agent = direct.boot, direct.sequence, direct.agent

    def tick(player, age, now):
        for n, exports in enumerate(routers):
            tunnel = None if is_control() else [(f"203.0.113.{n + 1}", 4500)]
            samples = player.take(HOSTS[n], (0.3 if age < 20 else 0.7) * WORTH, tunnel) + player.chance(n, 2)
            for export in exports:
                export.send(samples, now)

    player = Player(tick, 36)
    player.wait()
    judge_counts(cluster, player, HOSTS, 22, 34)
