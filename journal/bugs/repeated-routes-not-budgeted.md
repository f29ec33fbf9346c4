# Repeated FlowSpec routes were outside the budget

**Found by** an independent, model-run test of the fixes to edges and hooks.

**How it showed.** Twenty rate limits under one drop rule wanted 121 routes of 100. Those left out included one that spared a never-block address, and the rules said `installed`.

**Cause.** The fix for [holes in wider rules](narrower-rule-opens-a-wider-one.md) caused it. The routes that it repeats were not counted, and it split a route for all protocols into five.

**Fix.** One function gives a filter's parts, both for counting and for announcing, and a route for all protocols stays whole. A new wide rule can still make the rate limits inside it too large for a nearly full edge. Those then wait, and are `pending`.

**Test.** `repeated_routes_count_against_the_budget_and_leave_its_last_tenth` in `crates/control/enforcer/tests/edges/truth.rs`, which was not run without the fix. `repeated_routes_are_not_budgeted.py` and `never_block_not_spared_at_a_full_edge.py` in `regressions/edges/` were wrong, and are right.
