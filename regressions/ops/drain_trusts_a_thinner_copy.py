"""A collector's drain is accepted although the other collector steadily lacks much of the router's export, or all of it.

Input: one undeclared router exports to two collectors for 40 s. collector-0 gets everything, and collector-1 gets
  ipv4 (the default): the same IPFIX records for IPv4, 900 a second, and none of the 300 for IPv6;
  lossy: three in ten of the same datagrams;
  counters: an sFlow agent's counter samples, and none of its flow samples.
collector-0 is drained, and stopped if the command allows that. A flood at three times the limit then lasts 12 s.

Right: the drain is refused, or the flood is blocked. With --control collector-1 gets everything too.
"""

import random
import sys
import threading
import time
from types import SimpleNamespace

import rig
from load_rig import Router, record
from ops_rig import CONTROL, CUSTOMERS, Cluster, judge, until

KIND = next((it for it in ("lossy", "counters") if it in sys.argv), "ipv4")
VICTIM = "2001:db8:100::beef" if KIND == "ipv4" else "198.18.0.7"


def some(host):
    return record(host, source=random.getrandbits(31), size=random.randrange(60, 1400))


def export(cluster, flood):
    first, second = Router(cluster, 0, 0), Router(cluster, 0, 1)
    agents, sock = [rig.Sflow("127.1.0.1") for _ in range(2)], first.socket

    def tee(datagram, to):
        sock.sendto(datagram, to)
        if CONTROL or datagram[16:18] == b"\0\2" or random.random() < 0.3:
            sock.sendto(datagram, second.to)
    if KIND == "lossy":
        first.socket = SimpleNamespace(sendto=tee)
    for tick, _ in rig.ticks(200, 0.01):
        hosts, victim = [f"198.18.9.{random.randrange(200)}" for _ in range(9)], [VICTIM] * 6 * flood.is_set()
        if KIND == "lossy":
            first.send([*map(some, hosts + victim)])
        elif KIND == "ipv4":
            four, six = [*map(some, hosts)], [*map(some, [f"2001:db8:100::{random.randrange(200)}" for _ in range(3)] + victim)]
            first.send(four + six)
            second.send(four + six * CONTROL)
        else:
            for agent, to, has_flows in zip(agents, (first.to, second.to), (True, CONTROL)):
                samples = [agent.plain(host) for host in hosts[:1] + victim if has_flows]
                samples += [rig.words(2) + rig.opaque(rig.words(tick // 500, 1, 1, 1) + rig.opaque(bytes(88)))] * (tick % 500 == 0)
                if samples:
                    agent.send(SimpleNamespace(flows=to), agent.datagram(samples))


def main():
    with Cluster(CUSTOMERS + "acme,2001:db8:100::/40,200k,20G\nacme,198.18.0.0/24,200k,20G\n", options=["--collectors", 2]) as cluster:
        flood = threading.Event()
        threading.Thread(target=export, args=[cluster, flood], daemon=True).start()
        time.sleep(41)
        drained = cluster.cli("drain", "collector-0", "--for", "1h")
        if drained.returncode:
            return not CONTROL, drained.stderr.strip()
        cluster.stop("collector-0")
        time.sleep(15)
        flood.set()
        is_blocked = until(lambda: any(VICTIM in target for target in cluster.filters()), 12)
        status, window = cluster.cli("status"), cluster.get(f"/windows/{int(time.time()) - 6}")
        print(status.stdout, window)
        return is_blocked, (f"{drained.stdout.strip()} The flood was {'' if is_blocked else 'not '}blocked; `status` exits "
                            f"{status.returncode}, and a window is {window['status']} with {window['total']['records']} records")


judge(main)
