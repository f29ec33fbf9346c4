# A match that missed a flood still took it for its record

**Found by** an independent, model-run test of connectors and reports.

**How it showed.** An alert-only host had an order on one UDP port, and 4,500 packets to another port passed. The rule's record had 4,416 of them, as a blocked attack. The alert's said "1 s, 104 packets", as exact.

**Cause.** A rule and an alert on one target divided their seconds by class, though the rule hit only a part of the class.

**Fix.** Such a class is divided too. The rule gets what the replicas or the counters show that it hit, and the alert gets what the counters show that it did not. The rest is in both upper ends, so that no dropped packet is given to the alert. It costs nothing.

**A wider order** had the same fault, until the replicas [held each flood against the rules around it](../terms.md#an-alert-under-a-wider-order).

**Tests.** `an_alert_gets_what_a_finer_match_on_its_target_lets_through` and `regressions/edges/passed_flood_is_reported_as_blocked.py`. `flood_under_a_finer_order_counts_twice.py` has the wider order.
