# A lower budget during a pause unblocked floods

**Found by:** An independent, model-run test of nested rules, covers and the budget.

**How it showed:** Eight neighbours had rules. In a pause, a reload lowered the budget to 4, and four rules ended in mid-flood.

**Cause:** No cover is made in a pause, but rules were still evicted.

**Fix:** Such a reload is refused, since covers would block more during a pause, and keeping the rules would break the budget. If a pause comes between a reload and its covers, the rules stay until it ends.

**Test:** `the_budget_cannot_fall_below_the_rules_in_force_during_a_pause` in `crates/control/controller/tests/cluster/revisions.rs`, `a_pause_that_overtakes_a_lowered_budget_ends_no_rule` in `crates/control/rules/tests/lifecycle/budget.rs`, and `regressions/rules/lower_budget_in_a_pause_unblocks_floods.py`.
