# A flood at 16 times a total got no reserved place

**Found by:** An independent, model-run test of nested rules, covers and the budget.

**How it showed:** 18 of 20 places were in use. A flood on two hosts passed for all of 30 s, and its alerts said that the budget was spent.

**Cause:** Each target's own traffic was divided by the limit on the whole total.

**Fix:** The targets that a replica picks for one total in one span rank by their sum, and their rules are large at the edges too. They come in one message, so crossings need no new field.

**Test:** `the_parts_of_a_flood_at_ten_times_a_total_get_the_last_tenth_of_the_budget` in `crates/control/rules/tests/lifecycle/totals.rs`, and `regressions/rules/large_total_gets_no_reserved_place.py`.
