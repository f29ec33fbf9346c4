"""Two IPFIX routers that export through a repeater get a steady host blocked.

Input: two softflowd at 1 in 5, started 20 s apart, export IPFIX through `nfcapd -R`. Each carries one host at an even 0.7 times the
limit, which is worth 200, for 90 s. There is no flood. With --control they export straight to the collector.
Right: nothing is blocked (D5, D24).
"""

from relay_rig import *

own_links()
with Cluster(CUSTOMERS) as cluster:
    to, wires = cluster.nodes["collector-0"]["flows"] if CONTROL else repeater(cluster), []
    for number in range(2):
        wires.append(softflowd(cluster, number, to, "-v 10"))
        time.sleep(2 if number else 20)
    began = time.time()
    for _ in rig.ticks(90, within=0.2):
        for number, wire in enumerate(wires):
            show(wire, f"198.18.{number}.1")
    rules = [*cluster.rules().values(), *cluster.api("/rules/history")["rules"]]
    blocked = [f"{it['target']} after {it['detected_at'] / 1000 - began:.0f} s at {it['measured_load']:.1f} times" for it in rules]
    finish(not blocked, f"blocked: {blocked}; status has {len(problems(cluster))} problems")
