"""A carpet on an IPv6 /32 that holds 100,000 other customers' /56s. That is a fifth of the tier-1 plan, and a quarter of what a reload takes.

The carpet is at three times its row's limit, in 6,000 records a second. Meanwhile five hosts of an unrelated customer are flooded in turn,
at four times their limit. No node fails.

Right: the carpet and each host are blocked within 3 s, and `GET /rules` always answers.
With --control the same 100,000 rows lie outside the /32. `--rows N` gives another number of rows.
"""

import ipaddress
import random
import sys
import time

import load_rig
from bystander_rig import BYSTANDER, HEADER, installed_after
from stress_rig import CONTROL, Cluster, broken, finish

ROW = ipaddress.ip_network("2001:db8::/32")
ROWS = int(sys.argv[sys.argv.index("--rows") + 1]) if "--rows" in sys.argv else 100_000
LIMITS = "200k,20G,1M,100G,2M,1T"

base = ipaddress.ip_address("3fff::") if CONTROL else ROW[0]
inner = "".join(f"c{n},{base + (n << 72)}/56,{LIMITS}\n" for n in random.Random(1).sample(range(1 << 24), ROWS))
with Cluster(f"{HEADER}{BYSTANDER}access,{ROW},{LIMITS}\n{inner}") as cluster:
    traffic, statuses = load_rig.Traffic(cluster, "198.19.0.1"), []
    time.sleep(7)
    onsets = {str(ROW): traffic.play("carpet", lambda _: [load_rig.record(ROW[random.getrandbits(96)].packed) for _ in range(60)])}
    for number in range(1, 6):
        time.sleep(3)
        host = f"198.19.{number}.1"
        onsets[host + "/32"] = traffic.play(host, [load_rig.record(host, samples=8)])
        statuses.append(cluster.api("/rules")[0])
    time.sleep(6)
    if traffic.worst_lag > 0.5:
        broken(f"the router fell {traffic.worst_lag:.1f} s behind")
    carpet, *hosts = times = installed_after(cluster, onsets)
    finish(all(took is not None and took <= 3 for took in times) and set(statuses) == {200},
           f"the carpet was blocked after {carpet} s, and the other customer's hosts after {hosts} s; GET /rules gave {statuses}")
