"""Under a budget of two, acme's /21 has a cover, which also stops a flood in acme's inner /26. Another customer then gets a /23 around that /26.

Right: the flooded address is acme's throughout, so its flood stays blocked. The control gives the other customer a /23 elsewhere in the /21.
"""

import ipaddress
import time

from rows_rig import (
    Cluster,
    Traffic,
    broken,
    change,
    finish,
    is_control,
    private_network,
    record,
    wait_for,
)

ACME = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,100M,1G\n"
HOST, ROWS = "100.64.1.9", "".join(f"acme,{it},100k,100M,1G\n" for it in ("100.64.0.0/21", "100.64.1.0/26"))
holds = lambda prefix: ipaddress.ip_address(HOST) in ipaddress.ip_network(prefix)
private_network()
with Cluster(ACME + ROWS, settings={"budget": 2}) as cluster:
    traffic, is_blocked = Traffic(cluster, "198.18.200.1"), lambda: any(holds(key) and not any(map(holds, it["except"])) for key, it in cluster.filters().items())
    time.sleep(7)
    for host in ("198.18.5.5", "100.64.0.9", "100.64.7.9", HOST):
        traffic.play(host, [record(host)] * 4)
        time.sleep(2)
    wait_for(lambda: "100.64.0.0/21" in cluster.filters() and is_blocked(), 10) or broken(f"no cover stops the flood: {list(cluster.filters())}")
    change(cluster, "PUT", "guest", f"100.64.{4 if is_control() else 0}.0/23", {})
    looks = [time.sleep(0.05) or is_blocked() for _ in range(300)]
    print([(it["target"], it["reason"]) for it in cluster.get("/alerts")["alerts"]], {key: it["except"] for key, it in cluster.filters().items()})
    finish(all(looks), f"the address is {cluster.get('/lookup/' + HOST)['customer']}'s, and its flood passed for {looks.count(False) / 20:.1f} of 15 s")
