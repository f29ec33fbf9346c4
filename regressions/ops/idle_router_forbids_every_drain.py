"""A router with no traffic forbids the drain of either of its collectors, although both get all that it sends.

Input: a busy and a standby sFlow agent each export to two collectors. The standby sends only counter samples, once a second.
With --control it sends flow samples too.

Right: the drain is accepted, since the other collector hears both routers, and sFlow needs no template or rate.
"""

import socket
import threading
import time

import rig
from ops_rig import CONTROL, Cluster, judge


def main():
    with Cluster(options=["--collectors", 2]) as cluster:
        both = [(host, int(port)) for host, port in (cluster.nodes[f"collector-{n}"]["flows"].split(":") for n in (0, 1))]

        def export(address, is_busy):
            agent, sock = rig.Sflow(), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            agent.agent = address
            sock.bind((address, 0))
            for n, _ in rig.ticks(300, 0.05 if is_busy else 1):
                counters = rig.words(2) + rig.opaque(rig.words(n, 1, 1, 1) + rig.opaque(rig.words(1) + bytes(84)))
                datagram = agent.datagram([agent.plain("198.18.0." + address[-1]) if is_busy else counters])
                for to in both:
                    sock.sendto(datagram, to)

        for router in (("127.0.0.2", True), ("127.0.0.3", CONTROL)):
            threading.Thread(target=export, args=router, daemon=True).start()
        time.sleep(25)
        print(cluster.cli("status").stdout)
        done = cluster.cli("drain", "collector-0", "--for", "1h")
        return not done.returncode, (done.stdout + done.stderr).strip()


judge(main)
