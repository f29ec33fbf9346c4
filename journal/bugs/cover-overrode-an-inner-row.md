# A cover overrode the terms of a row inside it

**Found by:** An independent, model-run test of nested rules, covers and the budget.

**How it showed:** A /24 cover lay around a /28 of the same customer. Its rate limit passed a flood that the /28 would drop, with no alert. It ended while it hid a flood over the /28's lower limit, and it ignored the /28's `hold`. A flood inside a cover also never got the blackhole that its size called for.

**Cause:** A cover answered for every address that it did not spare, by its own row's terms alone.

**Fix:** A proved flood in an inner row, or of a blackhole's size, gets its own rule if there is room. Without room it rests on the cover, unless that passes more than its row allows. It then claims a place or raises an alert. A hidden flood cannot be proved, so the cover takes the longest hold of the rows that it filters, and unexported drops that may be theirs are compared with their tightest limits.

Sparing all inner rows would cost routes for every piece. Applying their limits to what is seen would let the outer row's usual traffic hold the cover for good. The cost of this fix is time: a cover can stay for an inner row's hold though that row had no flood, and hidden usual traffic over an inner limit holds it until the look after 30 minutes.

**Test:** `crates/control/rules/tests/lifecycle/cover_terms.rs`, `an_inner_rows_own_limit_is_compared_only_with_drops_that_may_be_hiding_its_flood` in `crates/control/account/tests/account.rs`, and `regressions/rules/cover_ignores_an_inner_rows_terms.py`.
