"""A controller that is cut off must not give an old plan's answer as the present one.

Input: a follower is cut off from the other two controllers. A reload gives a /24 to a new customer. 15 s later the follower
is asked for /lookup and /customers. Right: the new owner, or a 503 as for /plans. The control has no cut.
"""

import time

from history_rig import Cluster, broken, finish, is_control, private_network

private_network()
ROWS = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n"
with Cluster(ROWS) as cluster:
    leader = cluster.leader()
    follower = next(name for name in cluster.role("controller") if name != leader)
    if not is_control():
        cluster.cut([follower], cluster.role("controller"))
    if cluster.call(leader, "POST", "/reload", {"customers": ROWS + "bravo,198.18.1.0/24,50k\n", "based_on": 1})[0] != 200:
        broken("the reload failed")
    time.sleep(15)
    code, owner = cluster.call(follower, "GET", "/lookup/198.18.1.2")
    print(owner)
    listed, rows = cluster.call(follower, "GET", "/customers")
    names = [row["customer"] for row in rows.get("rows", [])]
finish((code == 503 or owner["customer"] == "bravo") and (listed == 503 or "bravo" in names),
       f"/lookup gives {code} {owner.get('customer')}, and /customers {listed} {names}")
