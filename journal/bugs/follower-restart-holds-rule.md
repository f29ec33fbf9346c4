# A follower's restart held every rule for ten minutes, if any edge was down

**Found by:** An independent, model-run check of a record of requests under faults.

**How it showed:** The rule went 597 s after its flood.

**Cause:** Any lost connection between controllers put every silent edge in doubt for the rest of the rule's life.

**Fix:** A controller that comes back says when it last met each edge, and that ends the doubt. The same word replaces the doubt about rules that began just as a controller returned.

**Test:** `a_controller_that_comes_back_says_whether_it_can_have_given_a_dead_edge_the_filter` in `crates/control/rules/tests/lifecycle/shares.rs`, and `regressions/history/lost_follower_holds_rule_ten_minutes.py`.

While a controller stays away, the doubt stays too, for up to ten minutes. One that was cut off, alone met an edge and then crashed cannot tell of it.
