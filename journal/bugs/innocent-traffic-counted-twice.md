# A blackhole or a rate limit never ended under ordinary traffic

**Found by:** Independent, model-run tests of the edges and of the controllers.

**How it showed:** With traffic at 0.6 times the limit, exported and also reported as dropped, the rule said "the flood goes on" for good.

**Cause:** A blackhole drops every class, but only the filter's classes were taken to overlap with the drops. Under a rate limit all that was seen was added to the drops.

**Fix:** The overlap is what the rule's step really stops. No more passes a rate limit than its rate at each device. Behind a BGP edge the number of routers is unknown, so there the two are still added unless `exports_discarded` is set.

**Test:** `innocent_traffic_that_a_blackhole_drops_counts_once` and `no_more_passes_a_rate_limit_than_its_rate_at_each_device` in `crates/control/rules/tests/lifecycle/account.rs`. `regressions/edges/blackhole_never_ends_under_innocent_traffic.py` and `regressions/rules/rate_limited_rule_never_ends.py`.

The checker's `rate-limits` then failed. It expected 0.7 times the limit in the export to have passed a limit of 2 Mbit/s, which is this bug's own situation with the other answer. That row's rate limit is now as large as what it exports.
