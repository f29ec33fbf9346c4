"""Real softflowd's IPFIX never gets a flood of short flows blocked if its scan pauses for 40 ms on the way.

Input: the capture of paced_scan_hides_a_flood, whose last scan has 3 s of twice a host's limit. Its datagrams are replayed half a
millisecond apart at least, with a pause of 40 ms before each scan's fortieth, so that none is over 100 ms late. With --control they
keep their own times.

Right: the exporter is steady, so the host is blocked within 3 s of the records' arrival (P1).
"""

import lzma
import os
import struct
import time

import rig
import routers_rig
from routers_rig import CONTROL

with lzma.open(os.path.dirname(routers_rig.__file__) + "/paced_scan_hides_a_flood.xz") as file:
    capture = file.read()
toml = '[[exporters.router]]\naddress = "127.0.0.2"\nsampling_rate = 1000\n'
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,10.1.0.0/16,100k\n", toml=toml) as cluster:
    router, began, due = rig.Sender(), routers_rig.next_second(), 0
    n = 0
    while capture:
        at, size = struct.unpack_from("!dH", capture)
        n = 0 if began + at > due + 1 else n
        due = max(began + at, 0 if CONTROL else due + (0.04 if (n := n + 1) == 40 else 0.0005))
        if due > time.time():
            time.sleep(max(0, due - time.time()))
        cluster.send(router, capture[10:10 + size])
        capture = capture[10 + size:]
        if time.time() - began - at > 0.1:
            rig.broken("this machine was too busy to keep the scan steady")
    time.sleep(4)
    blocked, counters = cluster.blocked(), routers_rig.clock_counters(cluster)
rig.finish(blocked == ["10.1.12.1/32"], f"blocked: {blocked}; {counters}")
