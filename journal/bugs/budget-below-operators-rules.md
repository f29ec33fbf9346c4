# A reload put the budget under the operators' rules

**Found by** an independent, model-run test of the controllers.

**How it showed.** An edge held eight filters under a budget of four.

**Cause.** Only automatic rules are evicted, and nothing checked the rest.

**Fix.** A plan that lowers the budget below the operators' rules that it would leave is refused as it commits. Such files are not used at a start either.

**Test.** `the_budget_cannot_fall_below_the_operators_rules` in `crates/control/controller/tests/cluster/revisions.rs` fails without it. `regressions/rules/budget_below_operators_rules.py` is right now.
