"""Floods on single addresses must block only those, also when the flood comes in flows that are cut each second.

Input: limits of 100 kpps for a host and 500 kpps for a /24, and one steady IPFIX router that samples 1 in 1,000 and scans its
cache once a second. Each of eight /24s has ordinary TCP at 0.4 of its limit, in long flows. Then ten other addresses in each get
an even UDP flood of twice their limit, in long flows too. It begins 0.20 to 0.48 s before a scan, a little earlier in each /24.
Right: a filter for each of the 80 addresses, and none for a /24.
--control: the floods begin just after a scan, so that their first records hold a whole second.
"""

import time

import detect_rig as d
import rig

SUBNETS, SCAN = 8, 10

with d.cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,100k,500k\n") as cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows, edge, router = (host, int(port)), d.Edge(cluster), rig.Templated(10)
    began, worst = time.time(), 0
    for tick, elapsed in rig.ticks(SCAN + 5):
        now, sets = began + elapsed, [router.template(), router.rate(1000)] if tick % 50 == 0 else []
        # Short flows elsewhere keep the router from falling silent.
        router.send(cluster, router.datagram(*sets, router.data([router.flow(f"198.18.250.{1 + tick % 200}", 1, end=now)])))
        second, net = divmod(tick, 50)
        if net < SUBNETS:
            flows = [router.flow(own, 10, start=now - 1, end=now, more={4: rig.TCP}) for own in d.hosts(f"198.18.{net}.100", 20)]
            if second >= SCAN:
                length = 1 if second > SCAN or d.CONTROL else 0.2 + 0.04 * net
                flows += [router.flow(victim, round(200 * length), start=now - length, end=now) for victim in d.hosts(f"198.18.{net}.1", 10)]
            router.send(cluster, router.datagram(router.data(flows)))
        worst = max(worst, time.time() - now) if second > 5 else 0
if worst > 0.09:
    d.broken(f"this machine held the router up for {worst * 1000:.0f} ms")
after = {target: edge.first(target) - began - SCAN - 0.02 * int(target.split(".")[2]) for target in list(edge.seen)}
wide = [f"{target} at {at:.2f} s" for target, at in after.items() if not target.endswith("/32")]
narrow = [at for target, at in after.items() if target.endswith("/32")]
d.finish(not wide and len(narrow) == 10 * SUBNETS, f"{len(wide)} of {SUBNETS} /24s blocked, and {len(narrow)} hosts by "
         f"{max(narrow, default=0):.2f} s after the first record: {wide}")
