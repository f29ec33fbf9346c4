# Weak floods in thin flows were late or missed

**Found by** an independent, model-run test of the fix for [thin flows that heap up](thin-flows-heap-up.md).

**How it showed.** At 1.15 to 1.3 times a limit, in flows of 10 s and eight packets, a flood was blocked 10 to 20 s late. One of only 10 s was missed.

**Cause.** That fix gave a steady router's thin flows caution, which takes packets out of every span. The check that a steady cache's records have no doubt had been loosened to let it pass.

**Fix.** The caution is gone, and the detector [reads such flows in three ways](../thin-flows.md) that each keep all their packets. The check is strict again. It fails for slow IPFIX caches, which is a known issue.

**Cost.** See the [measurements](../thin-flows.md#cost). Each run of sums in an alarm has one more byte.

**Tests.** `a_weak_flood_in_thin_flows_is_blocked_by_its_first_cut`, `a_steady_caches_records_are_all_evidence` and `routers/weak_flood_in_thin_flows_is_late`.
