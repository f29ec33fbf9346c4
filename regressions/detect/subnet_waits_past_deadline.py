"""A /24 at over twice its limit must be stopped within 3 s of its first record, though its hosts are just over their own limits.

Input: limits of 100 kpps for a host and 500 kpps for a /24, and one steady IPFIX router that samples 1 in 1,000 and cuts its
flows each second. In each of eight /24s, twelve addresses get even UDP at 1.05 to 1.12 times their limit, which is 2.5 to 2.7
times the /24's. Each address has four flows, whose records leave at different phases of the second.
Right: within 3 s of its first record each /24 has a filter, or so many of its hosts have that less than its limit is left.
--control: the same traffic is dealt to 24 addresses.
"""

import time

import detect_rig as d
import rig

SUBNETS, ONSET, HOSTS, FLOWS = 8, 8, 24 if d.CONTROL else 12, 4


def samples(net):
    """Each flow's in a second."""
    return (105 + net) * 12 / HOSTS / FLOWS


with d.cluster("customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,100k,500k\n") as cluster:
    host, port = cluster.nodes["collector-0"]["flows"].split(":")
    cluster.flows, edge, router = (host, int(port)), d.Edge(cluster), rig.Templated(10)
    began, worst, first, sent = time.time(), 0, {}, {}
    for tick, elapsed in rig.ticks(ONSET + 6):
        now, sets = began + elapsed, [router.template(), router.rate(1000)] if tick % 50 == 0 else []
        flows = [router.flow(f"198.18.250.{1 + tick % 200}", 1, end=now)]
        for flow in range(HOSTS * FLOWS):
            if elapsed > ONSET and flow * 50 // (HOSTS * FLOWS) == tick % 50:
                for net in range(SUBNETS):
                    due = int((elapsed - ONSET) * samples(net) + flow // HOSTS / FLOWS)
                    packets, sent[net, flow] = due - sent.get((net, flow), 0), due
                    if packets:
                        first.setdefault(net, now)
                        flows.append(router.flow(f"198.18.{net}.{1 + flow % HOSTS}", packets, start=max(now - 1, began + ONSET), end=now,
                                                 more={7: 2000 + flow}))
        router.send(cluster, router.datagram(*sets, router.data(flows)))
        worst = max(worst, time.time() - now) if elapsed > 5 else 0
if worst > 0.09:
    d.broken(f"this machine held the router up for {worst * 1000:.0f} ms")


def stopped(net):
    hosts = sorted(edge.first(f"{address}/32") or 1e99 for address in d.hosts(f"198.18.{net}.1", HOSTS))
    enough = hosts[HOSTS - 1 - int(500 / (samples(net) * FLOWS))]
    return min(edge.first(f"198.18.{net}.0/24") or 1e99, enough, first[net] + 99) - first[net]


times = [round(stopped(net), 2) for net in range(SUBNETS)]
d.finish(max(times) <= 3, f"{sum(at > 3 for at in times)} of {SUBNETS} /24s were stopped late; seconds from the first record: {times}")
