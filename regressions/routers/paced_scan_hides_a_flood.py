"""Real softflowd's IPFIX, sent at one datagram a millisecond, never gets a flood of short flows blocked.

Input: four scans captured from softflowd with `-v 10 -A milli`, timeouts of 60 and 15 s and `expint=10`, in the .xz file
beside this one. The last has 3 s of twice a host's limit, in one-packet flows. They are replayed at their own times, but
a millisecond apart at least, so that no scan takes over 60 ms. With --control there is no such pause.

Right: the exporter is steady, so the host is blocked within 3 s of the records' arrival (P1).
"""

import lzma
import struct
import time

import rig
import routers_rig
from routers_rig import CONTROL

with lzma.open(__file__.removesuffix(".py") + ".xz") as file:
    capture = file.read()
toml = '[[exporters.router]]\naddress = "127.0.0.2"\nsampling_rate = 1000\n'
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,10.1.0.0/16,100k\n", toml=toml) as cluster:
    router, began, due = rig.Sender(), routers_rig.next_second(), 0
    while capture:
        at, size = struct.unpack_from("!dH", capture)
        due = max(began + at, 0 if CONTROL else due + 0.001)
        if due > time.time():
            time.sleep(max(0, due - time.time()))
        cluster.send(router, capture[10:10 + size])
        capture = capture[10 + size:]
        if time.time() - began - at > 0.1:
            rig.broken("this machine was too busy to keep the scan steady")
    time.sleep(4)
    blocked, counters = cluster.blocked(), routers_rig.clock_counters(cluster)
rig.finish(blocked == ["10.1.12.1/32"], f"blocked: {blocked}; {counters}")
