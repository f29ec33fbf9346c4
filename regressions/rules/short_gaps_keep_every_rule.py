"""Two floods end, and then something that carried them is missing for a few seconds, twice a minute.

Four routers at four collectors, and two edges, carry the floods. The last collector is killed, a router falls silent, or the last edge
is killed, in turn. Each had a quarter or less of the first flood, which was twice the limit. The last collector had all of the second.

Right: the first rule ends while the gaps go on, and not before 60 s. The second stays until they have stopped for 60 s.
With --control nothing is missing, and both end.
"""

import time

from history_rig import (
    Cluster,
    Drops,
    broken,
    finish,
    is_control,
    private_network,
    sleep_until,
    wait_for,
)
from load_rig import Traffic, record

SPREAD, LONE = "198.18.0.7", "198.18.1.7"

private_network()
with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\nother,192.168.0.0/16,1G\n", collectors=4, enforcers=2) as cluster:
    routers = [Traffic(cluster, f"192.168.{n}.1", number=n, collector=n) for n in range(4)]
    edges = [Drops(cluster, name) for name in cluster.role("enforcer")]
    time.sleep(8)
    for router in routers:
        router.play("spread", [record(SPREAD)])
    routers[3].play("lone", [record(LONE)] * 4)
    if not wait_for(lambda: cluster.rule(SPREAD + "/32") and cluster.rule(LONE + "/32"), 20):
        broken("the floods got no rules")
    for edge, pps in zip(edges, (350_000, 50_000), strict=True):
        edge.rates[SPREAD + "/32"] = pps
    time.sleep(8)
    for it in routers:
        it.sources.clear()
    for it in edges:
        it.rates.clear()
    over, ended = time.time(), {}

    def watch(until):
        while time.time() < until:
            ended.update({host: time.time() - over for host in (SPREAD, LONE) if host not in ended and cluster.rule(host + "/32") is False})
            time.sleep(0.5)

    def restart(name):
        cluster.kill(name)
        watch(time.time() + 3)
        cluster.start(name)

    def silence():
        router = routers[2].router
        router.send = lambda *_: None
        watch(time.time() + 4)
        del router.send

    faults = [lambda: restart("collector-3"), silence, lambda: restart("enforcer-1")]
    for turn in range(9):
        watch(over + 8 + 15 * turn)
        if SPREAD in ended and turn >= 5:
            break
        if not is_control():
            faults[turn % 3]()
    sleep_until(over + 70)
    watch(time.time() + 1)
    story = ", and ".join(f"the rule on {host} " + (f"ended after {ended[host]:.0f} s" if host in ended else "is still in force") for host in (SPREAD, LONE))
    finish(ended.get(SPREAD, 0) >= 59 and (ended.get(LONE, 0) >= 59 if is_control() else LONE not in ended), story)
