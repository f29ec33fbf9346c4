"""A clock step at an IPFIX router that stamps flows by uptime must be followed within five seconds.

Input: a steady IPFIX router, in two runs, with flow times in 22 and 21 and the boot time (160) in options every
20 s, as IOS XR sends it. A host gets an even 150,000 packets a second. One second after the options, NTP steps the router's clock,
by -3 s in the first run and +3 s in the second. Its uptime runs on, so the next options have another boot time. From 8 to 14 s
after the step, another host gets twice its limit.
Right: that flood is blocked within 3 s, and every complete window has 150,000 packets to within a tenth.
With --control the router sends its options again at the step.
"""

import time
import types

import load_rig
import rig
import routers_rig
from routers_rig import CONTROL, HOST, OTHER

wrong, figures = False, []
for step in (-3, 3):
    error = 0
    rig.time = types.SimpleNamespace(time=lambda: time.time() + error, monotonic=time.monotonic, sleep=time.sleep)
    with routers_rig.Cluster() as cluster:
        router, edge = rig.Templated(10, fields=rig.BASE_FIELDS + [(22, 4), (21, 4)]), load_rig.EdgeWatcher(cluster, every=0.1)
        began = routers_rig.next_second()
        for tick, elapsed in rig.ticks(48, within=0.2):
            if tick == 1050:
                error, router.boot = step, router.boot + step
            sets = []
            if tick % 1000 == 0 or CONTROL and tick == 1050:
                sets = [router.template(), router.options([(34, 4), (160, 8)], [{34: 1000, 160: int(router.boot * 1000)}])]
            hosts = [HOST] * 3 + [OTHER] * (8 if 29 <= elapsed < 35 else 0)
            cluster.send(router, router.datagram(*sets, router.data([router.flow(host, 1, more={7: 1024 + tick * 11 + n}) for n, host in enumerate(hosts)])))
        counts, at, edge.is_over = cluster.counts(range(int(began) + 6, int(began) + 44)), edge.first(OTHER + "/32"), True
    complete = [packets for status, packets, _ in counts if status == "complete"]
    wrong |= at is None or at - began > 32 or not all(135_000 <= packets <= 165_000 for packets in complete)
    figures.append(f"after {step:+} s the flood was " + ("never blocked" if at is None else f"blocked in {at - began - 29:.1f} s")
                   + f", and {len(complete)} of {len(counts)} windows were complete, with {min(complete)} to {max(complete)} of 150,000 packets")
rig.finish(not wrong, "; ".join(figures))
