# A rule's collateral said 0 while it hit the service

**Found by** the checker's soak.

**How it showed.** Under faults, 2 of 546 rules hit about a third of the usual traffic and said 0.

**Cause.** The soak was not replayed, but two causes were read in the code and staged. A replica that added to a sibling's matches gave its own figure where the sibling's was null, though the edges hid from it what those matches dropped. And a figure was given while a collector that might carry the service was silent.

**Fix.** Both now give null. A known figure is added to, and is sent again if a later search finds it ten points higher.

**Tests.** `a_replica_that_never_saw_what_a_rule_drops_of_a_service_does_not_call_that_nothing` and `collateral_is_unknown_while_a_collector_that_may_carry_a_service_is_away`.

## What remains

In [the final soak](../final-check-0.7.0.md#long-runs), two rules gained matches that hit 24% and 31% of a service, and one listing of each still said 0. That has not been traced.
