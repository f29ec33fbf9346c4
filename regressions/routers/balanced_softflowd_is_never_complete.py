"""softflowd's own load balancing over two collectors leaves every NetFlow v9 window partial, and a rule never ends.

Input: softflowd -v 9 -l with two collectors, and no loss. A host has 0.7 times the limit throughout, and another is flooded from 10 to
14 s. The cluster is asked after 110 s. With --control softflowd sends everything to the first collector.
Right: a load balancer needs no setting (X32), so the last windows are complete (C7), and the rule has ended (R8).
"""

from relay_rig import *

own_links()
with Cluster(CUSTOMERS, collectors=2) as cluster:
    both = [cluster.nodes[name]["flows"] for name in cluster.role("collector")]
    wire = softflowd(cluster, 0, both[0] if CONTROL else ",".join(both), "-v 9" if CONTROL else "-v 9 -l")
    time.sleep(2)
    for _, elapsed in rig.ticks(110):
        show(wire, "198.18.0.1", "198.18.2.1" if 10 <= elapsed < 14 else None)
    now, rules = int(time.time()), cluster.rules()
    rules or cluster.api("/rules/history")["rules"] or broken("the flood got no rule")
    windows = [cluster.api(f"/windows/{epoch}") for epoch in range(now - 38, now - 8)]
    complete = sum(it["status"] == "complete" for it in windows)
    finish(complete > 20 and not rules, f"{complete} of the last 30 windows are complete; the last lacks {windows[-1]['missing']}; "
                                        f"96 s after the flood, rules are held by {[it['live']['held'] for it in rules.values()]}")
