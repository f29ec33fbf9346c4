# A wide rule that did not fit displaced installed filters

**Found by** an independent, model-run test of the connectors.

**How it showed.** Six of 16 installed rate limits left the router when a rule on their /24 was added, though that rule stayed `pending`.

**Cause.** Each filter was charged for repeating every wanted rule around it, even one that was never admitted.

**Fix.** The choice starts from what is held, and makes each change only if the whole set still fits. Routes are counted beside the chosen filters.

**Test.** `a_wide_rule_that_would_be_repeated_past_the_budget_displaces_nothing` in crates/control/enforcer/tests/edges, which failed before the fix, and `regressions/edges/waiting_wide_rule_displaces_filters.py`.
