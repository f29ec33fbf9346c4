"""A carpet at twice its limit passes if its records' means lie inside its hosts' matches.

Input: limits of 100k (host) and 300k (subnet). Twelve hosts get matches by length, for floods of 1,100 to 1,300 bytes. Each then gets 55k more, in
records of two packets, one of about 720 bytes and one of about 1,450. No match hits those.
Right: 8 s later under 300k of them pass (B13, D29). With --control each record has one packet.
"""
import ipaddress
import random
import struct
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



def mixed(host):
    owed = random.random()
    def records(_):
        nonlocal owed
        owed, out = owed + 55_000 / RATE / 100, []
        while owed > 0:
            owed -= 2
            pair = [random.randrange(680, 760, 2), random.randrange(1421, 1480, 2)]
            for sizes in [[it] for it in pair] if is_control() else [pair]:
                out.append(random.randrange(11 << 24, 126 << 24).to_bytes(4, "big") + host.packed + NOW
                           + struct.pack("!BBHHIII", 17, 0, random.randrange(20000, 65000), 443, len(sizes), sum(sizes), RATE))
        return out
    return records

with Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,300k,1G\n") as cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    def passing():
        filters = parsed(cluster.filters().values())
        return sum(27_500 for host in HOSTS[:-1] for size in (720, 1450) if not dropper(filters, host, (*QUIC[:4], size)))
    for host in HOSTS:
        traffic.play((host, "service"), stream(host, 15_000, (70, 600), 0))
    time.sleep(13)
    for host in HOSTS[:-1]:
        traffic.play((host, "flood"), stream(host, 250_000, (1100, 1300), 0))
        time.sleep(0.6)
    time.sleep(4)
    before = passing()
    for host in HOSTS[:-1]:
        traffic.play((host, "carpet"), mixed(host))
    time.sleep(8)
    after, filters = passing(), cluster.filters()
finish(after < 300_000, f"{after} pps of the carpet pass ({before} at its onset); wide: {[t for t in filters if not t.endswith('/32')]}; lag {traffic.worst_lag:.2f}; {filters['198.18.2.9/32']['matches']}")
