# A reload under a wide rule passed the budget

**Found by** an independent, model-run test of the edges.

**How it showed.** `trusted` was replaced while a /16 rule had 17 host rules inside it. The router held 162 routes on a budget of 100.

**Cause.** Everything under a wide rule changed as one nest, and a nest announced all before it withdrew anything.

**Fix.** The rule of [the restart's bug](restart-doubles-the-budget.md) mends this too.

**Test.** `routes_inside_one_wide_rule_are_exchanged_within_the_budget` in `crates/control/enforcer/src/edge/bgp/changes.rs`. `regressions/edges/reload_under_a_wide_rule_passes_the_budget.py` now sees 100 routes at most.
