# An uncommitted filter left an edge in mid-flood

**Found by:** The project's own simulator (seeds 12000822 and 2007001379).

**How it showed:** A new leader dismissed a filter at an idle edge, while the edge that dropped the flood was cut off.

**Cause:** An orphan with no drops was taken to have no flood, though another edge had not been heard.

**Fix:** If an edge that may have the filter does not report, and the warrant is under ten minutes old, the orphan is committed. It is then listed within its 10 s, and ends like any rule.

**Test:** `an_uncommitted_filter_is_not_dismissed_while_an_edge_that_may_be_dropping_its_flood_is_unheard` in `crates/control/rules/tests/lifecycle/shares.rs`, seed 12000822 in `crates/testing/simulator/tests/rule_ends.rs`, and `regressions/history/uncommitted_filter_leaves_in_mid_flood.py`.

Seed 2007001379 took a second fix. Its filter reached only one edge, and every collector was dead when the leader dismissed it. The replicas now [name the floods that may be going on unseen](alert-ended-in-mid-flood.md), and such a filter is committed too. The test is in `crates/control/rules/tests/lifecycle/unseen.rs`.
