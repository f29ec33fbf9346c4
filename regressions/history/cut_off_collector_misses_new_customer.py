"""A collector that cannot reach the controllers must not hide floods from replicas that it does reach.

Input: the collector is cut off from the controllers, and still reaches all three replicas. A reload then adds a customer. Four
seconds after that plan has taken effect, one of its addresses gets ten times its limit for 15 s.
Right (B13, D1, G6): it is blocked within 3 s. The collector runs, and all replicas, controllers and edges are in touch.
With --control nothing is cut.
"""

import time

import history_rig as rig
import load_rig

HOST, FILE = "198.19.0.7", "customer,prefix,host_pps\nacme,198.18.0.0/16,100k\n"
rig.private_network()
with rig.Cluster(FILE) as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.9.1")
    time.sleep(3)
    if not rig.is_control():
        cluster.cut(["collector-0"], cluster.role("controller"))
    if cluster.call("controller-0", "POST", "/reload", {"customers": FILE + "bob,198.19.0.0/24,100k\n", "based_on": 1})[0] != 200:
        rig.broken("the reload failed")
    time.sleep(11)
    began = traffic.play("flood", [load_rig.record(HOST, samples=10)])
    is_blocked = rig.wait_for(lambda: HOST + "/32" in cluster.filters(), 15)
    took, window = time.time() - began, cluster.get(f"/windows/{int(time.time()) - 6}")
rig.finish(is_blocked and took < 3, f"it was {'blocked' if is_blocked else 'not blocked'} after {took:.1f} s; a window is {window['status']}, lacking {window['missing']}")
