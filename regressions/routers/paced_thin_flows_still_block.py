"""Even traffic under 0.9 times a limit is not blocked for being in thin flows whose packets come at regular times.

Input: steady NetFlow v9 routers send their whole cache every 3, 5 or 6 s. Each limit is worth 1,000 samples a second. Hosts get an
even 0.85 or 0.89 times that, from senders that take turns, so each flow has two or three packets in each cut. There is no fault.
Right: nothing is blocked. With --control each flow has 50 packets in a cut.
"""

import time

import rig
from routers_rig import CONTROL, Cluster

CUTS, WORTH = (3, 5, 6), 1000
hosts = {f"198.18.{10 * cut + nth}.1": (cut, load, 50 if CONTROL else packets) for cut in CUTS
         for nth, (load, packets) in enumerate([(0.85, 2), (0.89, 2), (0.89, 3)])}
with Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,1M\n") as cluster:
    routers, queues = {cut: rig.Templated(9, f"127.0.1.{cut}") for cut in CUTS}, {cut: [] for cut in CUTS}
    began = time.time()
    for tick, elapsed in rig.ticks(28, 0.02, within=0.08):
        for cut, router in routers.items():
            if tick % 250 == 0:
                cluster.send(router, router.datagram(router.template(), router.options([(34, 4), (36, 2)], [{34: 1000, 36: cut + 1}])))
            if tick % (50 * cut) == 0 and elapsed >= 6 + cut:
                for host, (_, load, packets) in (it for it in hosts.items() if it[1][0] == cut):
                    pace, start = load * WORTH, began + elapsed - cut
                    queues[cut] += [(host, packets, start + flow / pace, start + flow / pace + cut * (packets - 1) / packets, flow)
                                    for flow in range(int(pace * cut / packets))]
            due, queues[cut] = queues[cut][:150], queues[cut][150:]
            records = [router.flow(f"198.18.{cut}.{tick % 200 + 1}", 1)]
            records += [router.flow(host, packets, start=start, end=end, more={7: 2000 + flow}) for host, packets, start, end, flow in due]
            for first in range(0, len(records), 26):
                cluster.send(router, router.datagram(router.data(records[first:first + 26])))
    rules = cluster.api("/rules")["rules"]
said = sorted("{1} times, {2} packets a flow in {0} s, as {3:.2f}".format(*hosts[rule["target"][:-3]], rule["measured_load"]) for rule in rules)
rig.finish(not rules, "blocked: " + ("; ".join(said) or "nothing"))
