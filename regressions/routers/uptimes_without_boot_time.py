"""IPFIX flows that are stamped with uptimes must keep their order, even if the router never gives its boot time.

Input: a steady IPFIX router stamps flows with flowStartSysUpTime and flowEndSysUpTime (22 and 21), and sends no
systemInitTimeMilliseconds (160). One host gets an even 140,000 packets a second, against a limit of 200,000: a UDP
transfer for 10 s, and then a TCP transfer for 10 s. The TCP flow leaves the cache at its FIN, and the UDP flow 15 s after
its last packet, at the idle timeout. Other hosts' short flows leave at once throughout.
Right: no rule, and no complete window with much over 140,000 packets for the host.
With --control the router also announces its boot time.
"""


import rig
import routers_rig
from routers_rig import CONTROL, HOST

with routers_rig.Cluster() as cluster:
    router = rig.Templated(10, fields=rig.BASE_FIELDS + [(22, 4), (21, 4)])
    fields = [(34, 4), (36, 2), (37, 2)] + ([(160, 8)] if CONTROL else [])
    began = routers_rig.next_second()
    for tick, elapsed in rig.ticks(56):
        announced = {34: 1000, 36: 30, 37: 15, 160: int(router.boot * 1000)}
        sets = [router.template(), router.options(fields, [announced])] if tick % 50 == 0 else []
        records = [router.flow(f"198.18.9.{tick % 200}", 1)]
        if tick == 26 * 50:
            records.append(router.flow(HOST, 1400, start=began + 16, end=began + 25.99, more={4: rig.TCP}))
        if tick == 31 * 50:
            records.append(router.flow(HOST, 1400, start=began + 6, end=began + 15.99))
        cluster.send(router, router.datagram(*sets, router.data(records)))
    blocked = cluster.blocked()
    counts = cluster.counts(range(int(began) + 7, int(began) + 23))
    print(cluster.health())
wrong = any(status == "complete" and abs(packets - 140_000) > 20_000 for status, packets, _ in counts)
rig.finish(not blocked and not wrong, f"140000 packets a second read as {routers_rig.summary(counts)}; rules: {blocked}")
