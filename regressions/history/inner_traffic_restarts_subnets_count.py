"""A blip at a collector that carried none of a /24's own traffic does not restart that rule's count of quiet seconds.

Input: two collectors. Carpets of 5 s through the first get two /24s a rule each. The second carries only traffic that is not theirs: another
customer's ordinary traffic to its /28 inside one, and a flood on a host inside the other, which has a rule of its own. 25 s after the carpets,
the second collector is cut off for 3 s. With --pause it is paused for 3 s instead, and with --restart it is restarted.
With --dual its router exports to the first collector too.
Right: both /24s' rules end 60 to 67 s after the carpets. In the control there is no fault.
"""

import sys
import time

import history_rig as rig
from load_rig import Traffic, record

CUSTOMERS = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,200k,1M,200M\nbob,198.18.6.0/28,20M,20M,20M\n"
SUBNETS = ["198.18.6.0/24", "198.18.8.0/24"]
rig.private_network()
with rig.Cluster(CUSTOMERS, 2) as cluster:
    first, second = (Traffic(cluster, "198.18.200.1", n, n) for n in range(2))
    if "--dual" in sys.argv:
        time.sleep(1)
        second.router.copy_to = first.router.to
    time.sleep(7)
    second.play("inner", [record("198.18.6.2", "tcp", 15), record("198.18.8.2", "udp", 20)])
    time.sleep(3)
    first.play("carpets", [record(f"198.18.{subnet}.{n}") for subnet in (6, 8) for n in range(100, 130)])
    time.sleep(5)
    first.end("carpets")
    zero = time.time()
    if set(cluster.filters()) != {*SUBNETS, "198.18.8.2/32"}:
        rig.broken("not the expected rules")
    rig.sleep_until(zero + 25)
    if "--restart" in sys.argv:
        cluster.kill("collector-1")
        cluster.start("collector-1")
    elif "--pause" in sys.argv:
        cluster.pause("collector-1")
        time.sleep(3)
        cluster.resume("collector-1")
    elif not rig.is_control():
        cluster.cut(["collector-1"], list(cluster.nodes))
        time.sleep(3)
        cluster.heal()
    rig.wait_for(lambda: all(cluster.rule(it) is False for it in SUBNETS), 75, 0.5)
    ended = {it["target"]: round(it["ended_at"] / 1000 - zero) for it in cluster.get("/rules/history")["rules"]}
rig.finish(all(60 <= ended.get(it, 999) <= 67 for it in SUBNETS), f"the rules ended so many seconds after the carpets: {ended}")
