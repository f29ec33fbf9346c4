"""Real softflowd's IPFIX with flow times in whole seconds misses floods of two seconds after one of its scans has slipped.

Input: export captured from softflowd with `-v 10 -A sec`, timeouts of 60 and 3 s and `expint=1`, in the .xz file beside this
one. Seven hosts in turn get one flow at twice their limit for two seconds. One scan comes 0.7 s later than the others.

Right: all seven are blocked.
"""

import lzma
import struct
import time

import rig
import routers_rig

with lzma.open(__file__.removesuffix(".py") + ".xz") as file:
    capture = file.read()
toml = '[[exporters.router]]\naddress = "127.0.0.2"\nsampling_rate = 1\n'
with routers_rig.Cluster(customers="customer,prefix,host_pps\nacme,198.18.0.0/16,200\n", toml=toml) as cluster:
    router, began = rig.Sender(), routers_rig.next_second() - 10
    while capture:
        at, size = struct.unpack_from("!dH", capture)
        time.sleep(max(0, began + at - time.time()))
        cluster.send(router, capture[10:10 + size])
        capture = capture[10 + size:]
    time.sleep(3)
    blocked = cluster.blocked()
missed = [host for host in (f"198.18.{number}.7/32" for number in range(7)) if host not in blocked]
rig.finish(not missed, f"never blocked: {missed}")
