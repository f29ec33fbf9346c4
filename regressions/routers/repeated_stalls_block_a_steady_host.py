"""A host at a steady 0.75 times its limit must not be blocked when an sFlow agent with large turns stalls again and again.

Input: eight agents with a constant 6,000 samples a second, 750 of them to one host whose limit is worth 1,000. Four send turns of
600 samples, four of 1,200. Each stalls for under a second a few times, and catches up at 1.5 times its rate in turns of the same size.
Right: nothing is blocked (D6, D21).
With --control no agent stalls. With OTHER=PROGRAM a second cluster gets the same datagrams, and is only reported.
"""

import contextlib
import os
import struct
import sys
import time

import rig
import routers_rig
from routers_rig import CONTROL

STALLS = [[(12000, 700), (18000, 700), (19000, 700)], [(12000, 300), (17000, 700), (18000, 700), (19000, 700)],
          [(12000, 400), (18000, 800), (19200, 800)], [(12000, 400), (18000, 880)]]
AGENTS = [(size, stalls) for size in (600, 1200) for stalls in STALLS]
CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,1M\n"
SAMPLE = struct.Struct("!6I").pack


def body(host):
    return rig.words(0, 1, 2, 1) + rig.ipv4_record(host, 500)


turns = []
for n, (size, stalls) in enumerate(AGENTS):
    waiting = allowed = 0
    for now in range(28000):
        waiting += 6
        if CONTROL or not any(at <= now < at + length for at, length in stalls):
            allowed += 9
            if min(waiting, allowed) >= size:
                waiting, allowed = waiting - size, 0
                turns.append((now + 137 * n, n))
bodies = [[body(f"198.18.{n}.7" if i % 8 == 0 else f"198.18.{100 + n * 10 + i % 10}.{1 + i % 251}") for i in range(size)]
          for n, (size, _) in enumerate(AGENTS)]
with contextlib.ExitStack() as stack:
    clusters = []
    for sys.argv[1] in filter(None, [rig.binary(), os.environ.get("OTHER")]):
        clusters.append(stack.enter_context(routers_rig.Cluster(customers=CUSTOMERS)))
    routers, began, latest = [rig.Sflow(f"127.0.1.{n + 1}") for n in range(len(AGENTS))], time.time(), 0
    for at, n in sorted(turns):
        time.sleep(max(0, began + at / 1000 - time.time()))
        router, latest = routers[n], max(latest, time.time() - began - at / 1000)
        samples = [SAMPLE(1, 72, i, 1, 1000, i * 1000) + it for i, it in enumerate(bodies[n], router.samples + 1)]
        router.agent, router.samples = f"192.0.2.{n + 1}", router.samples + len(samples)
        for first in range(0, len(samples), 15):
            datagram = router.datagram(samples[first:first + 15])
            for cluster in clusters:
                cluster.send(router, datagram)
    blocked = [cluster.blocked() for cluster in clusters]
    heard = clusters[0].health()
if latest > 0.1 or len(heard) != len(AGENTS):
    rig.broken(f"turns were up to {latest:.2f} s late, or an agent was not heard: {blocked}")
for other in blocked[1:]:
    print("the other build blocked:", other)
rig.finish(not blocked[0], f"{len(blocked[0])} of {len(AGENTS)} hosts at a steady 0.75 times their limit got a rule: {blocked[0]}")
