"""A host of alpha's is flooded and blocked. Its row is removed and given to beta, and a moment later an admin adds an order for that host.

Right: once the change is in force the rule is beta's, so beta's token lists it and alpha's does not.
With --control the order is added after the change's second.
"""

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
    sleep_until,
    wait_for,
)

HOST = "198.18.1.7"

private_network()
with Cluster("customer,prefix,host_pps\nalpha,198.18.1.0/24,200k\nalpha,198.18.2.0/24,200k\nbeta,198.18.3.0/24,200k\n") as cluster:
    tokens = {name: cluster.call("controller-0", "POST", "/tokens", {"name": name, "role": "viewer", "customer": name})[1]["token"] for name in ("alpha", "beta")}
    traffic = Traffic(cluster, "198.18.2.1")
    time.sleep(6)
    traffic.play("flood", [record(HOST, samples=10)])
    wait_for(lambda: cluster.rule(HOST + "/32"), 15) or broken("no block")
    time.sleep(2)
    change(cluster, "DELETE", "alpha", "198.18.1.0/24")
    start = change(cluster, "PUT", "beta", "198.18.1.0/24", {"host_pps": "200k"})
    if is_control():
        sleep_until(start + 3)
    cluster.cli("rules", "add", HOST, "--match", "tcp dst-port 22")
    sleep_until(start + 15)
    listed = {name: [it["target"] for it in cluster.call("controller-0", "GET", "/rules", token=token)[1]["rules"]] for name, token in tokens.items()}
    print(cluster.cli("rules"), cluster.cli("attacks"), {name: cluster.call("controller-0", "GET", "/attacks", token=token)[1] for name, token in tokens.items()})
    owner = cluster.rule(HOST + "/32")["customer"]
    finish(owner == "beta" and listed == {"alpha": [], "beta": [HOST + "/32"]}, f"15 s after beta got the row, the rule is {owner}'s, and the tokens list {listed}")
