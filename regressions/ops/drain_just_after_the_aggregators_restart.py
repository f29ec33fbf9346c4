"""Just after all aggregators restart, a collector is drained although the other gets none of a router's IPv6 records.

Input: one undeclared router exports to two collectors for 25 s, and only collector-0 gets its IPv6. All aggregators are stopped and
started. A drain of collector-0 is then tried for 20 s. If it is accepted, that collector is stopped, and an IPv6 flood at three
times the limit follows.

Right: the drain is refused, or the flood is blocked. With --control collector-1 gets everything too.
"""

import random
import threading
import time

import rig
from load_rig import NOW, Router, record
from ops_rig import CONTROL, CUSTOMERS, Cluster, judge, until

VICTIM = "2001:db8:100::beef"


def some(host, now):
    return record(host, source=random.getrandbits(31), size=random.randrange(60, 1400)).replace(NOW, now)


def export(cluster, flood):
    first, second = Router(cluster, 0, 0), Router(cluster, 0, 1)
    for tick, _ in rig.ticks(200, 0.02):
        now = int(time.time() * 1000).to_bytes(8, "big")
        four = [some(f"198.18.9.{random.randrange(200)}", now) for _ in range(5)]
        hosts = [f"2001:db8:100::{random.randrange(200)}"] * (tick % 5 == 0)
        six = [some(host, now) for host in hosts + [VICTIM] * 12 * flood.is_set()]
        first.send(four + six)
        second.send(four + six * CONTROL)


def main():
    with Cluster(CUSTOMERS + "six,2001:db8:100::/40,200k,20G\n", options=["--collectors", 2]) as cluster:
        flood = threading.Event()
        threading.Thread(target=export, args=[cluster, flood], daemon=True).start()
        time.sleep(25)
        cluster.stop(*cluster.role("aggregator"))
        cluster.start(*cluster.role("aggregator"))
        if not until(lambda: cluster.cli("drain", "collector-0", "--for", "1h").returncode == 0, 20):
            return not CONTROL, "the drain is refused"
        cluster.stop("collector-0")
        time.sleep(12)
        flood.set()
        is_blocked = until(lambda: any(VICTIM in target for target in cluster.filters()), 10)
        return is_blocked, f"the drain is accepted, and the flood is {'' if is_blocked else 'not '}blocked"


judge(main)
