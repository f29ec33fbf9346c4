"""A drain is accepted because a second collector can read some of a router's records, although it lacks the template of the rest.

Input: as drain_trusts_a_collector_that_cannot_read, but the NetFlow v9 router has two templates, as for IPv4 and IPv6.
Since the second collector was added, only the first has been repeated. The flood comes by the other.

Right (changelog: "unless another gets, and can read, all of its routers' export"): the drain is refused, or the flood is blocked.
With --control both have been repeated. With --declared the router is declared as "copies". With --two-cards each
template has its own source id.
"""

import socket
import sys
import threading
import time

import rig
from ops_rig import CONTROL, Cluster, judge, read, say, until, write


def main():
    cluster = Cluster(options=["--collectors", 2])
    if "--declared" in sys.argv:
        path = cluster.dir + "/floodwall.toml"
        write(path, read(path) + '\n[[exporters.router]]\naddress = "127.0.0.2"\nexports = "copies"\n')
    with cluster:
        first, second = [(host, int(port)) for host, port in (cluster.nodes[f"collector-{n}"]["flows"].split(":") for n in (0, 1))]
        cards = [rig.Templated(9, domain=n) for n in (0, 1)] if "--two-cards" in sys.argv else [rig.Templated(9)] * 2
        to, samples, due = [first], [1, 1], [True, True]
        sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sock.bind(("127.0.0.2", 0))

        def export():
            for _ in rig.ticks(300):
                for n, card in enumerate(cards):
                    sets, due[n] = [card.template(256 + n), card.rate(1000)] if due[n] else [], False
                    datagram = card.datagram(*sets, card.data([card.flow(f"198.18.{n}.7", 1, 100) for _ in range(samples[n])], 256 + n))
                    for address in to:
                        sock.sendto(datagram, address)

        threading.Thread(target=export, daemon=True).start()
        time.sleep(8)
        to.append(second)
        time.sleep(0.5)
        due[:] = True, CONTROL
        time.sleep(20)
        done = cluster.cli("drain", "collector-0", "--for", "2h")
        say("drain exits", done.returncode, done.stdout, done.stderr)
        if not done.returncode:
            cluster.stop("collector-0")
        time.sleep(3)
        samples[1] = 40
        blocked = until(lambda: cluster.filters().get("198.18.1.7/32"), 15)
        print(cluster.cli("status").stdout)
        return bool(blocked), f"drain exits {done.returncode}, and the flood is {'blocked' if blocked else 'not blocked after 15 s'}"


judge(main)
