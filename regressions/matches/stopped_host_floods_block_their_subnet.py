"""Floods that their hosts' rules wholly stop get the /24 blocked, with every neighbour's service.

Input: limits of 100k for a host and 500k for a subnet, behind steady IPFIX at 1 in 1,000 that exports what is dropped. Twelve hosts each
serve 15k of QUIC in packets of 70 to 600 bytes. One after another they get 250k on the same port, in packets of 1,100 to 1,300 bytes,
or with --tiny of 29 to 44. A tenth of the floods' records have two to four packets.
Right: only those hosts get rules (D14, D29), so an innocent neighbour keeps its QUIC.
With --control every record has one packet.
"""

import ipaddress
import random
import struct
import sys
import time

from history_rig import Cluster, finish, is_control
from load_rig import NOW, RATE, Traffic
from stream_rig import QUIC, dropper, parsed

HOSTS = [ipaddress.ip_address("198.18.2.9") + n for n in range(13)]  # the last is not flooded


def stream(host, pps, lengths, several):
    owed = 0

    def records(_):
        nonlocal owed
        owed, out = owed + pps / RATE / 100, []
        while owed > 0:
            sizes = [random.randint(*lengths) for _ in range(random.randint(2, 4) if random.random() < several else 1)]
            owed -= len(sizes)
            out.append(random.randrange(11 << 24, 126 << 24).to_bytes(4, "big") + host.packed + NOW
                       + struct.pack("!BBHHIII", 17, 0, random.randrange(20000, 65000), 443, len(sizes), sum(sizes), RATE))
        return out

    return records


with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,500k,1G\n") as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    for host in HOSTS:
        traffic.play((host, "service"), stream(host, 15_000, (70, 600), 0))
    time.sleep(14)
    for host in HOSTS[:-1]:
        traffic.play((host, "flood"), stream(host, 250_000, (29, 44) if "--tiny" in sys.argv else (1100, 1300), 0 if is_control() else 0.1))
        time.sleep(1)
    time.sleep(8)
    filters = cluster.filters()
wide = {target: it["matches"] for target, it in filters.items() if not target.endswith("/32")}
is_cut_off = bool(dropper(parsed(filters.values()), HOSTS[-1], QUIC))
finish(not wide, f"{len(filters) - len(wide)} hosts have rules, such as {filters['198.18.2.9/32']['matches']}; wider ones: {wide}; "
       f"a neighbour's QUIC is dropped: {is_cut_off}; the router was up to {traffic.worst_lag:.2f} s late")
