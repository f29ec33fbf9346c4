"""A customer's total must get only the fewest rules, also where its flood began while most controllers were down.

Input: 24 customers with four rows each and a `customer_pps` of 300k. Two controllers are killed. One host in each row then gets
an even 200 kpps through three routers, and the controllers start again 2 s later.
Right: no customer has more than three rules, which leave two thirds of the limit. With --control, no controller is killed.
"""

import collections
import random
import time
from collections.abc import Callable

import history_rig as rig
from load_rig import RATE, Traffic, record

CUSTOMERS, ROWS, ROUTERS = 24, 4, 3
PER_TICK = 200_000 / RATE / ROUTERS / 100
lines = ["customer,prefix,host_pps,subnet_pps,prefix_pps,customer_pps"]
for n in range(CUSTOMERS):
    lines += [f"c{n},*,10M,10M,1G,300k"] + [f"c{n},10.{n}.{row}.0/24,,,," for row in range(ROWS)]


def flood(customer: int) -> Callable[[int], list[bytes]]:
    phases = {bytes([10, customer, row, 9]): random.random() for row in range(ROWS)}
    return lambda tick: [record(host, source=0xC6336400 + random.randrange(255)) for host, phase in phases.items()
                         if int((tick + 1) * PER_TICK + phase) > int(tick * PER_TICK + phase)]


with rig.Cluster("\n".join(lines) + "\n", collectors=ROUTERS) as cluster:
    routers = [Traffic(cluster, f"198.19.{n}.1", n, n) for n in range(ROUTERS)]
    time.sleep(8)
    killed = [] if rig.is_control() else cluster.role("controller")[:2]
    cluster.kill(*killed)
    time.sleep(1)
    for n in range(CUSTOMERS):
        for router in routers:
            router.play(n, flood(n))
    time.sleep(2)
    for name in killed:
        cluster.start(name)
    time.sleep(6)
    rules = collections.Counter(target.split(".")[1] for target in cluster.filters())
    if max(router.worst_lag for router in routers) > 0.1 or len(rules) < CUSTOMERS:
        rig.broken(f"the routers were late, or a total got no rule: {rules}")
    wide = sum(count == ROWS for count in rules.values())
    rig.finish(not wide, f"{wide} of {CUSTOMERS} customers have all four hosts blocked, where three are enough")
