"""A rule's end that was proposed just as the controllers lost their majority must not take its filter off a flood that has come back.

Input: 16 hosts are flooded at five times their limit, and the floods end half a second apart. Routers do not export what the edge
drops, and the edge posts its drops. When the first rule ends on quiet, the disks become slow, and two seconds later both followers crash
for 30 s. Eight seconds into that, the floods of all hosts that are still filtered come back, and the edge drops them.
Right: no filter leaves the edge while it has been dropping a flood for 20 s.
`--control` leaves the outage out, and the floods come back before their rules end. `--exported` has routers export what is dropped.
"""

import sys
import time

import history_rig
import load_rig
from history_rig import broken, finish, is_control, wait_for

CUSTOMERS = "customer,prefix,host_pps,subnet_pps,prefix_pps\nacme,198.18.0.0/16,100k,100M,1G\n"
HOSTS = [f"198.18.{n + 1}.7" for n in range(16)]

history_rig.private_network()
with history_rig.Cluster(CUSTOMERS, slow_disks=True) as cluster:
    traffic, edge, drops = load_rig.Traffic(cluster, "198.18.200.1"), load_rig.EdgeWatcher(cluster), history_rig.Drops(cluster, "enforcer-0")
    flooded, passed = set(), dict.fromkeys(HOSTS, 0)

    def is_filtered(host):
        return bool(edge.changes.get(host + "/32", [(0, None)])[-1][1])

    def floods(_):
        on = list(flooded)
        drops.rates = {host + "/32": 500_000 for host in on if is_filtered(host)}
        for host in on:
            passed[host] += 5000 * (not is_filtered(host))
        return [load_rig.record(host, samples=5) for host in on if "--exported" in sys.argv or not is_filtered(host)]

    time.sleep(7)
    traffic.play("floods", floods)
    flooded.update(HOSTS)
    wait_for(lambda: all(map(is_filtered, HOSTS)), 10) or broken("the floods were not blocked")
    time.sleep(3)
    for host in HOSTS:
        flooded.remove(host)
        time.sleep(0.5)
    leader = cluster.leader()
    followers = [it for it in cluster.role("controller") if it != leader]
    wait_for(lambda: not all(map(is_filtered, HOSTS)), 90, 0.01) or broken("no rule ended")
    if not is_control():
        cluster.slow_syncs(300, *cluster.role("controller"))
        time.sleep(2)
        cluster.kill(*followers)
        cluster.slow_syncs(0, *cluster.role("controller"))
    time.sleep(0 if is_control() else 8)
    back = [host for host in HOSTS[8 * is_control():] if is_filtered(host)] or broken("no filter was left")
    passed.update(dict.fromkeys(HOSTS, 0))
    flooded.update(back)
    since = time.time()
    time.sleep(22)
    for name in cluster.dead():
        cluster.start(name)
    time.sleep(20)
    lapsed = [host for host in back if any(at > since and not held for at, held in edge.changes[host + "/32"])]
    for host in lapsed:
        print(host, f"{passed[host]:,} packets passed:", edge.story(host + "/32", since))
    print([(it["target"], it["ended_because"], round(it["ended_at"] / 1000 - since, 1)) for it in cluster.get("/rules/history")["rules"]])
    finish(not lapsed, f"{len(lapsed)} of {len(back)} filters left the edge in mid-flood")
