"""Loss on the paths of both copies gets no steady host blocked.

Input: nine routers (NetFlow v9, IPFIX and sFlow) each send the same datagrams to two collectors. Each has a host at a steady 0.74
times its limit. From 12 s on, half a second apart, each router begins to lose every datagram with a chance of one half, and its
sequence numbers show that. With --split nothing is lost, and each record then goes to only one of the two collectors, as when a
replicator is changed to a balancer.
Right: nothing is blocked.
With --control only the first collector's datagrams are lost, or with --split the records are divided from the start.
"""

import functools
import random
import sys

import exports_rig
import rig
from exports_rig import Export
from routers_rig import CONTROL, Cluster, next_second

SPLIT = "--split" in sys.argv
rig.packed = functools.cache(rig.packed)

with Cluster(collectors=2) as cluster:
    sampler = exports_rig.Sampler()
    routers = [[Export(cluster, version, collector, f"127.1.{n}.1") for collector in (0, 1)] for n, version in enumerate((9, 10, "sflow") * 3)]
    began = next_second()
    for _, elapsed in rig.ticks(28):
        for n, exports in enumerate(routers):
            flows, has_changed = sampler.take(f"198.18.{n}.7", 148), elapsed >= 12 + n / 2 or SPLIT and CONTROL
            for export in exports:
                export.is_cut = has_changed and not SPLIT and not (CONTROL and export.collector) and random.random() < 0.5
                export.add([flow for flow in flows if not (SPLIT and has_changed) or flow.port % 2 == export.collector])
                export.tick()
    after = sorted(round(rule["detected_at"] / 1000 - began - 12 - int(rule["target"].split(".")[2]) / 2, 1) for rule in cluster.api("/rules")["rules"])
    print(cluster.api("/rules"))
rig.finish(not after, f"{len(after)} of 9 hosts at 0.74 times their limit were blocked, {after} s after their routers' change")
