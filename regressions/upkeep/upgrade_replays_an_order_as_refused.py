"""An upgrade must keep the rules as they were acknowledged, though the new release would refuse one of the orders in the log.

Input: under 0.8.0 (`floodwall-0.8.0` on the PATH) an admin orders a match with a community, and then again without it, which removes the
community. Three more rules are added, and one of those is withdrawn. `floodwall upgrade` follows, and then a flood.
Right: the rules have the same ids and orders as before, and the flood is blocked.
With --control the order is not repeated.
"""

import shutil

import load_rig
from edges_rig import *

own_network()
new, sys.argv[1] = os.path.abspath(sys.argv[1]), shutil.which("floodwall-0.8.0") or broken("floodwall-0.8.0 is not on the PATH")
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n")
cluster.binary = shutil.copy(cluster.binary, cluster.root + "/floodwall")
with cluster:
    cluster.add("198.18.0.7", matches=["udp src-port 123"], communities=["64500:100"])
    CONTROL or cluster.add("198.18.0.7", matches=["udp src-port 123"])
    rules = [cluster.add(f"198.18.{n}.7") for n in (1, 2, 3)]
    cluster.withdraw(rules[1])
    time.sleep(3)
    listing = lambda: {target: (it["id"], [order.get("communities") for order in it["orders"]]) for target, it in cluster.rules().items()}
    before = listing()
    os.rename(shutil.copy(new, cluster.root + "/new"), cluster.binary)
    print(cluster.run("upgrade")[-600:])
    traffic = load_rig.Traffic(cluster, "198.18.8.1")
    time.sleep(12)
    traffic.play("flood", [load_rig.record("198.18.9.9")] * 6)
    is_blocked = bool(wait_for(lambda: "198.18.9.9/32" in (cluster.filters() or ()), 8))
    code, reply = cluster.ask("controller-0", "/api/v1/rules", timeout=15)
    after = listing() if code == 200 else {}
    after.pop("198.18.9.9/32", None)
    finish(after == before and is_blocked, f"before: {before}; after: {after if code == 200 else (code, reply)}; a new flood is blocked: {is_blocked}")
