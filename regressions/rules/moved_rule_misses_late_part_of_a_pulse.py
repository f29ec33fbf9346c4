"""All of a pulse counts against a rule's end, even if a flow cache held some of it while its row changed shards.

Input: three shards and no fault. One NetFlow v9 router announces timeouts of 30 s (active) and 15 s (idle), and exports what
the edge discards. Twelve hosts in twelve /24s get a short flood, and so a rule. Each then gets a pulse of two long flows, at
0.7 times its limit each, until 20 s. One is exported before a reload gives the /24s to another customer, and one after.
From 70 s on the floods are back for good.
Right: no rule ends.
With --control, the reload gives away twelve other /24s.
"""

import time

import history_rig as rig
import wire_rig

ROWS, HOSTS = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n", [f"198.18.{n}.7" for n in range(12)]
with rig.Cluster(ROWS, shards=3) as cluster:
    router = wire_rig.Templated(cluster, 0, 0, 9, active=30, idle=15)
    zero = int(time.time()) + 10
    # Each flow's time of export, host, start, end and samples a second.
    flows = [(at, host, *rest) for at, *rest in [(0, -1, 0, 800), (21, 6, 20, 140), (35, 6, 20, 140), (100, 70, 100, 800)] for host in HOSTS]
    has_reloaded, first, gone, look_at = False, None, {}, 3
    while (now := time.time() - zero) < 103:
        due, flows = [it for it in flows if it[0] <= now], [it for it in flows if it[0] > now]
        router.send([("198.18.200.1", "tcp", 1, 100)] + [(host, "udp", n * (b - a), 100, zero + a, zero + b) for _, host, a, b, n in due])
        if now > 22.2 and not has_reloaded:
            rows = "".join(f"reseller,198.18.{n + 100 * rig.is_control()}.0/24,200k\n" for n in range(12))
            has_reloaded = cluster.call("controller-0", "POST", "/reload", {"based_on": 1, "customers": ROWS + rows})[0] == 200
        if now > look_at:
            look_at, held = now + 0.3, set(cluster.filters())
            first = first or held
            gone.update({target: round(now) for target in first - held - set(gone)})
        time.sleep(0.02)
    has_reloaded and len(first) == len(HOSTS) or rig.broken("the floods were not blocked, or the reload failed")
    rig.finish(not gone, f"{len(gone)} of {len(HOSTS)} rules ended in floods that had been back since 70 s, at {gone}")
