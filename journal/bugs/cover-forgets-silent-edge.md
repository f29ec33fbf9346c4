# A cover forgot the silent edge that held the rule it replaced

**Found by:** An independent, model-run test of the controllers.

**How it showed:** The cover ended after 64 s, and the flood passed when the enforcer returned.

**Cause:** A cover began with no shares and no peak, and was dated from its newest flood, so the edge seemed to have been gone before it.

**Fix:** The ledger hands a replaced rule's shares, peak and date to its cover.

**Test:** `a_cover_is_held_by_the_silent_edge_that_held_a_rule_which_it_replaced` in `crates/control/rules/tests/lifecycle/shares.rs`, and `regressions/rules/cover_forgets_silent_edge.py`.
