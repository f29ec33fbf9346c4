"""A collector is drained or retired although the other collector gets none of a router's IPv6 records.

Input: one undeclared router exports to two collectors for 40 s. Both get 900 IPv4 records a second. Only collector-0 gets IPv6:
50 records a second, or 300 with `much`. collector-0 is drained, or with `retire` retired, and stopped if the command allows that.
An IPv6 flood at three times the limit then lasts 12 s.

Right: the command is refused, or the flood is blocked. With --control collector-1 gets everything too.
"""

import random
import sys
import threading
import time

import rig
from load_rig import Router, record
from ops_rig import CONTROL, CUSTOMERS, Cluster, judge, until

VICTIM = "2001:db8:100::beef"


def some(host):
    return record(host, source=random.getrandbits(31), size=random.randrange(60, 1400))


def export(cluster, flood):
    first, second = Router(cluster, 0, 0), Router(cluster, 0, 1)
    for tick, _ in rig.ticks(200, 0.01):
        four = [some(f"198.18.9.{random.randrange(200)}") for _ in range(9)]
        hosts = [f"2001:db8:100::{random.randrange(200)}" for _ in range(3 if "much" in sys.argv else tick % 2)]
        six = [*map(some, hosts + [VICTIM] * 6 * flood.is_set())]
        first.send(four + six)
        second.send(four + six * CONTROL)


def main():
    with Cluster(CUSTOMERS + "acme,2001:db8:100::/40,200k,20G\nacme,198.18.0.0/24,200k,20G\n", options=["--collectors", 2]) as cluster:
        flood = threading.Event()
        threading.Thread(target=export, args=[cluster, flood], daemon=True).start()
        time.sleep(41)
        if "retire" in sys.argv:
            cluster.must("retire", "collector-0")
            done = cluster.cli("reload")
        else:
            done = cluster.cli("drain", "collector-0", "--for", "1h")
        if done.returncode:
            return not CONTROL, done.stderr.strip()
        cluster.stop("collector-0")
        time.sleep(15)
        flood.set()
        is_blocked = until(lambda: any(VICTIM in target for target in cluster.filters()), 12)
        status, window = cluster.cli("status"), cluster.get(f"/windows/{int(time.time()) - 6}")
        print(status.stdout, window)
        return is_blocked, (f"accepted, and the flood was {'' if is_blocked else 'not '}blocked; `status` exits "
                            f"{status.returncode}, and a window is {window['status']} with {window['total']['records']} records")


judge(main)
