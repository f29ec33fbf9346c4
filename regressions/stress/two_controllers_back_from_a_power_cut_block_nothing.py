"""A power cut takes every controller and replica while 1,600 floods have rules and stay in the export. One controller does not return.

The other two may not vote, so they send their rules again as provisional filters. The plan has 500 edges, of which one runs, and
that allows them 400 filters a second. Then ten new floods begin.

Right: each new flood gets a filter. The script prints how long that took, and waits for 30 s.
With --control only 100 floods have rules.
"""

import time

from history_rig import Cluster, broken, finish, is_control, private_network, wait_for
from load_rig import Traffic, record

OLD = [f"198.18.{n // 8}.{n % 8 + 1}" for n in range(100 if is_control() else 1600)]
NEW = [f"198.19.{n}.9" for n in range(10)]


def flood(hosts):
    """Each gets 50 samples a second, against a limit of 20."""
    halves = [[record(host) for host in hosts[first::2]] for first in (0, 1)]
    return lambda tick: halves[tick % 2]


private_network()
cluster = Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/15,20k,1G,1G\nother,192.168.0.0/24,1G,1G,1G\n", enforcers=1)
with open(cluster.dir + "/floodwall.toml", "a") as file:
    file.writelines(f'\n[[node]]\nname = "enforcer-{n}"\nrole = "enforcer"\nhost = "127.0.0.1"\nhttp_port = {31000 + n}\n' for n in range(1, 500))
with cluster:
    traffic = Traffic(cluster, "192.168.0.1")
    traffic.play("old", flood(OLD))
    if not wait_for(lambda: len((cluster.get("/rules") or {}).get("rules", [])) == len(OLD), 60, every=1):
        broken("the first floods did not get their rules")
    core = cluster.role("controller") + cluster.role("aggregator")
    cluster.kill(*core)
    for name in core[1:]:
        cluster.start(name)

    def sent():
        return sum(sum(cluster.metrics(name, "provisional_filters_total").values()) for name in core[1:3])

    if not wait_for(lambda: sent() >= 2 * len(OLD), 60, every=0.5):
        broken("the two controllers restate no rules")
    onset = traffic.play("new", flood(NEW))

    def delays():
        filters = cluster.filters() or {}
        return [filters[host + "/32"]["installed_at"] / 1000 - onset for host in NEW if host + "/32" in filters]

    wait_for(lambda: len(delays()) == len(NEW), 30, every=0.5)
    if cluster.leader():
        broken("the two controllers have elected a leader")
    took = delays()
    finish(len(took) == len(NEW), f"{len(took)} of {len(NEW)} new floods have a filter after {time.time() - onset:.0f} s; the slowest took {max(took, default=0):.1f} s")
