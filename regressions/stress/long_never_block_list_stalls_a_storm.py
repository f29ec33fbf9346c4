"""2,000 hosts of one customer are flooded at four times their limit, and `never_block` lists 20,000 addresses, none of them that customer's.

`check` accepts the list, and the budget has room for every rule. Meanwhile five hosts of another customer are flooded in turn. No node fails.

Right: each of those five is blocked within 3 s, all 2,000 get their filters, and `GET /rules` always answers.
With --control the list has 20 addresses. `--entries N` gives it another length.
"""

import ipaddress
import json
import sys
import time

import load_rig
from bystander_rig import BYSTANDER, HEADER, installed_after
from stress_rig import CONTROL, Cluster, broken, finish

ENTRIES = int(sys.argv[sys.argv.index("--entries") + 1]) if "--entries" in sys.argv else 20 if CONTROL else 20_000
VICTIMS = [ipaddress.ip_address("10.0.0.1") + 256 * n for n in range(2000)]

never_block = json.dumps([f"{ipaddress.ip_address('100.64.0.0') + 7 * n}/32" for n in range(ENTRIES)])
with Cluster(f"{HEADER}{BYSTANDER}hoster,10.0.0.0/12,200k,20G,100M,1T,100G,100T\n", settings={"never_block": never_block}) as cluster:
    cluster.cli("check")
    traffic, onsets, statuses = load_rig.Traffic(cluster, "198.19.0.1"), {}, []
    storm = [load_rig.record(victim.packed, samples=200) for victim in VICTIMS]
    time.sleep(7)
    began = traffic.play("storm", lambda tick: storm[tick % 25::25])
    for number in range(1, 6):
        time.sleep(3)
        host = f"198.19.{number}.1"
        onsets[host + "/32"] = traffic.play(host, [load_rig.record(host, samples=8)])
        statuses.append(cluster.api("/rules")[0])
    time.sleep(6)
    if traffic.worst_lag > 0.5:
        broken(f"the router fell {traffic.worst_lag:.1f} s behind")
    times = installed_after(cluster, onsets)
    blocked = [took for took in installed_after(cluster, {f"{victim}/32": began for victim in VICTIMS}) if took is not None]
    finish(all(took is not None and took <= 3 for took in times) and len(blocked) == len(VICTIMS) and set(statuses) == {200},
           f"the other customer's hosts were blocked after {times} s, and {len(blocked)} victims within {max(blocked, default=None)} s; "
           f"GET /rules gave {statuses}")
