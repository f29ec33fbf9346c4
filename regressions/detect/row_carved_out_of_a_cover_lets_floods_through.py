"""Floods that both plans block are blocked again at once when a reload gives a part of their cover to another customer.

Input: one steady router, no fault, and an edge that exports what it drops. With a budget of 2, eight host floods share two
covers. The budget is raised, and a later reload gives four of the hosts to another customer with the same limits.
Right: the old owner's floods are filtered throughout. The new owner's are proved anew, and each is without a filter for under 1 s
of the 3 s that a new flood may take.
With --control, the other customer gets addresses outside the covers.
"""

import ipaddress
import threading
import time

import detect_rig as rig

ROWS, HOSTS = "customer,prefix,host_pps,subnet_pps\nacme,198.18.0.0/16,200k,50M\n", [f"198.18.{n}.7" for n in range(8)]


def is_filtered(host, filters):
    holds = lambda prefix: ipaddress.ip_address(host) in ipaddress.ip_network(prefix)
    return any(holds(target) and not any(map(holds, item["except"])) for target, item in filters.items())


with rig.cluster(ROWS, settings={"budget": 2}) as cluster:
    router = rig.Router(cluster)
    network = rig.Network(router)
    network.settle(6)
    for host in HOSTS:
        network.play(router, host, "udp", 800_000)
        time.sleep(0.25)
    time.sleep(3)
    rig.edit(cluster, "floodwall.toml", "budget = 2", "budget = 100")
    cluster.cli("reload")
    time.sleep(9)
    filters = cluster.filters()
    len(filters) <= 2 and all(is_filtered(host, filters) for host in HOSTS) or rig.broken(f"the filters are {sorted(filters)}")
    with open(cluster.dir + "/customers.csv", "w") as out:
        out.write(ROWS + "".join(f"reseller,198.18.{n + 100 * rig.CONTROL}.0/23,200k,50M\n" for n in (0, 4)))
    threading.Thread(target=cluster.cli, args=("reload",)).start()
    passed, began = dict.fromkeys(HOSTS, 0), time.time()
    while time.time() < began + 9:
        at = time.time()
        time.sleep(0.02)
        filters = cluster.filters()
        for host in HOSTS:
            passed[host] += (time.time() - at) * (not is_filtered(host, filters))
    gaps = {host: round(seconds, 2) for host, seconds in passed.items() if seconds}
    moved = [] if rig.CONTROL else [f"198.18.{n}.7" for n in (0, 1, 4, 5)]
    rig.finish(all(host in moved and seconds < 1 for host, seconds in gaps.items()), f"{len(gaps)} floods had no filter, for these seconds: {gaps}")
