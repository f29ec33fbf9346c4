"""A rule must not end in mid-flood because its row changed shards while a flow cache held a pulse of the flood.

Input: three shards and no fault. One NetFlow v9 router announces timeouts of 30 s (active) and 15 s (idle), and exports what
the edge discards. Twelve hosts in twelve /24s get a short flood, and so a rule. Each then gets a pulse, one long flow, that
ends 16 to 21 s later. While the cache holds those, a reload gives the /24s to another customer with the same limits. From
70 s on the floods are back for good, after under 55 quiet seconds.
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
    # Each flow's time of export, host, start and end.
    flows = [(0, host, -1, 0) for host in HOSTS] + [(31 + n * 0.4, host, 6, 16 + n * 0.4) for n, host in enumerate(HOSTS)]
    flows = sorted(flows + [(100, host, 70, 100) for host in HOSTS])
    has_reloaded, first, gone, look_at = False, None, {}, 3
    while (now := time.time() - zero) < 103:
        due, flows = [it for it in flows if it[0] <= now], [it for it in flows if it[0] > now]
        router.send([("198.18.200.1", "tcp", 1, 100)] + [(host, "udp", int(800 * (b - a)), 100, zero + a, zero + b) for _, host, a, b in due])
        if now > 22.2 and not has_reloaded:
            rows = "".join(f"reseller,198.18.{n + 100 * rig.is_control()}.0/24,200k\n" for n in range(12))
            has_reloaded = cluster.call("controller-0", "POST", "/reload", {"based_on": 1, "customers": ROWS + rows})[0] == 200
        if now > look_at:
            look_at, held = now + 0.3, {target: item["rule_id"] for target, item in cluster.filters().items()}
            first = first or held
            gone.update({target: round(now) for target in first if held.get(target) != first[target] and target not in gone})
        time.sleep(0.02)
    has_reloaded and len(first) == len(HOSTS) or rig.broken("the floods were not blocked, or the reload failed")
    rig.finish(not gone, f"{len(gone)} of {len(HOSTS)} rules ended in floods that had been back since 70 s, at {gone}")
