"""A rule must not end once its flood has been back for a second, even if its row has just changed shards.

Input: three shards, one prompt router and no fault. Twenty hosts in twenty /24s get a short flood. In their 57th quiet second
a reload gives the /24s to another customer with the same limits. From the 60th on, the floods come back one after another.
Right: no rule ends over a second after its flood came back.
With --control, the reload gives away twenty other /24s.
"""

import time

import history_rig as rig
import load_rig

ROWS, HOSTS = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [f"198.18.{n}.7" for n in range(20)]
with rig.Cluster(ROWS, shards=3) as cluster:
    traffic = load_rig.Traffic(cluster, "198.18.200.1")
    time.sleep(6)
    traffic.play("flood", [load_rig.record(host, samples=8) for host in HOSTS])
    zero = int(time.time()) + 3
    rig.sleep_until(zero - 0.5)
    traffic.end("flood")
    len(cluster.filters()) == len(HOSTS) or rig.broken("the floods were not blocked")
    rig.sleep_until(zero + 51.2)
    rows = "".join(f"reseller,198.18.{n + 100 * rig.is_control()}.0/24,200k\n" for n in range(20))
    cluster.call("controller-0", "POST", "/reload", {"based_on": 1, "customers": ROWS + rows})[0] == 200 or rig.broken("the reload failed")
    back = {}
    for n, host in enumerate(HOSTS):
        rig.sleep_until(zero + 60.2 + 0.1 * n)
        back[host + "/32"] = traffic.play(host, [load_rig.record(host, samples=8)])
    rig.sleep_until(zero + 67)
    after = [round(rule["ended_at"] / 1000 - back[rule["target"]], 2) for rule in cluster.get("/rules/history")["rules"]]
    late = sorted(seconds for seconds in after if seconds > 1)
    rig.finish(not late, f"{len(late)} of {len(HOSTS)} rules ended when their floods had been back for {late} s")
