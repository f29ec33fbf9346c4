"""One sampler's packets must not get a host blocked when they arrive both as sFlow and as flow records.

Input: three sFlow agents export to one collector. Their samples are also translated, one for one, into NetFlow v5, v9 and IPFIX,
which go from the same address to another collector. As usual, sFlow gives the frame's length and flow records the IP length.
Nothing is declared. Each has 300 samples a second from many senders, and after 12 s one host gets 0.7 times its limit.
Right: nothing is blocked, and each window has the host's true count or is partial.
With --control, the flow records give the frame's length too.
"""

from formats_rig import *

KINDS = ["v5", "v9", "ipfix"]
HOSTS = [f"198.18.{n}.1" for n in range(len(KINDS))]
with Cluster(CUSTOMERS, collectors=2) as cluster:
    routers = [(Router(cluster, "sflow", n), Router(cluster, kind, n, collector=1)) for n, kind in enumerate(KINDS)]
    for _, translated in routers:
        translated.size = 118 if is_control() else 100

    def tick(player, age, now):
        for n, exports in enumerate(routers):
            samples = player.take(HOSTS[n], 0.7 * WORTH * (age >= 12)) + player.usual(n, 300)
            for export in exports:
                export.send(samples, now)

    player = Player(tick, 30)
    player.wait()
    judge_counts(cluster, player, HOSTS, 15, 27)
